# Restore ignored the intact parts of a damaged archive

An independent model tester deleted the 20 oldest objects, whose events a surviving directory had. `restore` used no later object, and advised an `--end-offset` that discarded 25 of 50 events.

**Cause.** The scan followed the catalog's skip list, and ended at the first object that only lost objects referred to. That also hid intact objects before the lost ones.
A download ended at the first damaged block, and a damaged index hid the whole object.

**Fix.** Where the skip list fails, the scan takes the objects from the store's keys, and continues at the next reference. From a damaged object it takes every intact batch that an intact index or
intact headers lead to, also from a newest object whose index is damaged. The merge checks the checksum chain as before. The restored directory holds the log from the first damaged object on.

**Not used.** Unreferenced objects of a cluster with several histories, or of an earlier cluster to which [no intact object refers](loss-34-objects-of-ancestor.md): a key does not show that they belong to this log.
Batches behind a damaged header in the same block, or in the same object if its index is damaged too: a search could find a batch forged inside an event.

**Cost.** One more listing, and a second read of each damaged object. Intact archives are read as before.

**Tests.** `TestLostObjectsHideNoIntactOne`, `TestIntactBatchesOfADamagedObjectAreUsed`, `TestBatchesAfterADamagedIndexAreUsed`, and the case `restore_ignores_objects_after_lost_objects`.
`TestDirectoryExtendsAndRepairsTheArchive` now expects the two intact batches before the damaged one.
