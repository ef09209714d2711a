# A restart filled the disks with unused files of versions

- **Found by:** An independent model tester.
- **Symptom:** After a kill of all voters, they copied the leader's files, kept them, and refused appends as full.
- **Cause:** A state that was 4,096 batches behind fetched a snapshot. Nothing ended the copy when the replay won, and only a checkpoint after 256 MiB of log removed its files.
- **Fix:** The copy ends once the state is current, and does not start if it would take reserved space while a replay is possible. `removeAbandonedRuns` deletes what the durable checkpoint and the machine do not use, also after a restart.
- **Tests:** `TestSnapshotUsesTheReserveOnlyIfNoReplayIsPossible`, `TestAbandonedRunsAreRemovedWithoutACheckpoint`, and the case `restart_fills_disks_with_unused_version_files`.
