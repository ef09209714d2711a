# Verify called a newly restored directory damaged

An independent model tester ran `verify` on the output of a `restore` without an archive. It reported missing state files.

**Cause.** Such a directory has a log from offset 0, and no state files until a voter starts. `verifyVoter` discarded the record that marks it as restored.

**Fix.** That record excuses the missing state files. `verify` also checks such a directory's replicated state, and that its log ends where the restore ended it. There is no cost.

**Tests.** `TestVerifyChecksANewlyRestoredDirectory`, and the case `verify_reports_restored_directory_as_damaged`.
