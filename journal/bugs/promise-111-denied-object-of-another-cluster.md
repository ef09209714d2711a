# One unreadable object of another cluster stopped a restore

**Found by** an independent model tester. The fix of [security-21](security-21-revocation-of-another-cluster.md) caused it.

**Symptom.** An object of a successor gave EACCES. `restore` of the older cluster copied the whole log, retried for two minutes, and failed without naming a way to proceed.

**Cause.** The search for revocations continued after a damaged or missing object, and took every other error for an outage.

**Fix.** It also continues, without a retry, after an object to which the store denies access. `restore` reports those objects, and says what to do about their revocations. An outage is still retried, and then fails the restore.

**Cost.** One more request for each of these objects. A token that only such an object revokes is valid in the restored cluster, as with a damaged object, until the operator revokes it or restores again.

**Tests.** `TestDeniedObjectOfAnotherClusterIsReported`, and the case `unreadable_object_of_other_cluster_stops_restore@older`.
