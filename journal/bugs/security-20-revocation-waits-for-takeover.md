# A revocation waited for a dead uploader

An independent model tester killed the last uploader, revoked a token, and destroyed all disks when `token revoke` returned. The restored cluster accepted the token.

**Cause.** The next voter left the object to the dead one for 6 s or more, and the command waits 5.4 s.

**Fix.** For an object with a revocation, the next two of five voters take over after 1 s and 2 s. With a quorum, one of the three is running.

**Cost.** Those two voters read the unarchived batches earlier, so under load they hold up to one object each. A slow upload with a revocation is made up to three times.

**Open: security-21.** `restore --cluster-id A` does not search A's successors for revocations. It cannot tell a successor from a rehearsal, and a rehearsal's revocation of the admin token would lock out the operator. No fix was tried.

**Tests.** The cases `revocation_is_lost_while_uploader_is_down` and, for security-21, `restore_of_older_cluster_revives_revoked_token`.
