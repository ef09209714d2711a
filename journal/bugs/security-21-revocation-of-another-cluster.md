# A restore of an older cluster revived a token that its successor had revoked

An independent model tester restored cluster A as B, revoked a token in B, and restored A again from the same archive. The token worked.

**Cause.** The fix of [security-4](security-4-restore-revives-token.md) searched only the copies of the selected history.

**Fix.** `restore` also reads every skipped `--source`, and each object that it has not read yet of the selected cluster and of any cluster whose log starts with the same batch.
That covers successors, ancestors, siblings and unselected histories. It needs only an object's key, so a lost object hides no other.

**Cost.** A restore reads the objects that those clusters wrote after they diverged, each time. A token that a rehearsal in the same archive revoked is revoked in a later restore too.
If another cluster replaced the only admin token, the operator must rotate the token key.

**Tests.** `TestRevocationsOfOtherHistoriesAreKept`, and the case `restore_of_older_cluster_revives_revoked_token`.
