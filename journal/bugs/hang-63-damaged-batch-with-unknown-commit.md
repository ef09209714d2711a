# One damaged batch stopped the cluster when only its voter knew of the commit

**Found by** the simulator, in one of 100,000 seeds (1000022523), with the fault `damageTailAfterPowerCut`. Only one of three disks was damaged.

**Symptom.** After a power cut, all voters ran and none was elected, for good. One voter reported damage that was never repaired, although another had an intact copy of the batch.

**Cause.** The former leader had the longest log, and was the only voter that knew the batch to be committed. Damage made it unfit to lead. The voter with the intact copy
held it as uncommitted, and voters serve only committed batches. Without a leader, it could learn of the commit only by fetching the batch, from the damaged disk.
Its shorter log got no vote from the former leader, and the third voter needed the same batch to finish its recovery.

**Fix.** A voter that would catch up without a leader first commits what it already stores, if its log contains the commit position of a trusted peer (`commitStoredBatches`).
The checksum chain proves that these are the batches that it would have fetched. A majority stored that position, so an intact voter has it while only a minority of disks is lost.

**Cost.** None in speed or format. The voter with the intact copy must run this release.

**Tests.** `TestDamagedBatchIsRepairedFromVotersThatMissedItsCommit`. The hang was shown in the simulator only, not with separate processes.
