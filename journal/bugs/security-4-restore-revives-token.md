# A restore revived a revoked token

An independent model tester revoked an admin token, and restored with an `--end-offset` before a lost object. The token worked again, although a later object had the revocation.
It also did if all disks were lost while the revocation waited for `--archive-interval`.

**Cause.** `restore` derived the revocations only from the batches that it kept, and the uploader treated a revocation like any event.

**Fix.** `restore` reads every copy of the selected cluster to its end, discarded branches included, and each directory's checkpoint and `revoked-tokens`. It appends the missing revocations to the restored log.
A revocation makes an upload due at once, which normally ends within the 5.4 s that `token revoke` waits.

**Remaining.** No input has a revocation that was only in a lost object, or whose upload an outage of the archive delayed. Other clusters and unselected histories in the archive are not searched.

**Cost.** One small object for each revocation. A restore with `--end-offset` reads the discarded part too. If the only admin token was replaced in that part, the old one stays revoked and the new one is unlisted,
so the operator must rotate the token key. No format changes.

**Tests.** `TestRevocationsBeyondTheEndAreKept`, and the cases `restore_before_gap_revives_revoked_token` and `revocation_awaits_upload_and_is_lost_in_restore`.
