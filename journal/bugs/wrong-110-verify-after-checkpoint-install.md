# `verify` reported damage after a kill during a voter's catch-up

**Found by** an independent model tester.

**Symptom.** A voter was killed while it installed another voter's checkpoint, or fetched the batches after it. `verify` exited with 1, and the voter then started normally.

**Cause.** `verify` took a checkpoint beyond the end of the log as proof of lost batches, although another voter had written it. It also checked the files that a complete staged copy was about to replace.

**Fix.** An installation records the checkpoint's last batch in `installed-index`, and `verify` draws no conclusion from that checkpoint.
While a complete copy is staged, it skips the request ID index and the checkpoints' positions. `restore` still treats the batches before the checkpoint as missing.

**Cost.** One small file, which earlier releases ignore. `verify` does not check the staged files.

**Tests.** `TestVerifyAcceptsAKillDuringACheckpointCopy`, and the case `verify_reports_voter_killed_in_catch_up_as_damaged`.
