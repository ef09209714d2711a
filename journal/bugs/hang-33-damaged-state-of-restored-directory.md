# Voters elected no leader on a restored directory with damaged state

An independent model tester flipped a bit in `logstate` of a directory from `restore --archive`. `verify` exited 0, and five voters on its copies stayed without a leader.

**Cause.** `verify` skipped the file without a cluster ID, which [another fix](wrong-25-verify-restored-directory.md) changed, and accepted a missing one. The voters needed the archive to rebuild the state, and looked for
it only under their own cluster ID. That ID needs an election, which needs the state, and it has no object before the first upload.

**Fix.** A restored voter without the state finds, among all keys, the object that ends exactly where its log starts, and rebuilds from that object's catalog.
`verify` reports a state or a request ID index that is missing or does not cover the archived prefix.

**Cost.** Such a voter lists the whole store.

**Tests.** `TestVerifyReportsMissingFilesOfARestoredDirectory`, and the case `verify_ignores_damaged_state_of_restored_directory`, which now requires both the report and the rebuild.
