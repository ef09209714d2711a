# Lost objects hid the intact objects of an ancestor

An independent model tester deleted objects 16 to 32 of a cluster that was restored after object 10. `restore` advised `--end-offset 0`.

**Cause.** Where the skip list failed, the scan used only the keys of the lost reference's cluster.

**Fix.** It also follows the index of the first listed object, which refers to the ancestor's objects.

**Cost.** None for an intact archive. The ancestor's objects stay unused if no intact object refers to them.

**Tests.** `TestLostObjectsHideNoObjectOfAnAncestor`, and the case `restore_ignores_objects_of_ancestor_after_lost_objects`.
