# A lagging voter needed space for two copies of its version files

- **Found by:** An independent model tester.
- **Symptom:** It never caught up, and warned of a missing `--archive` in a cluster without one.
- **Cause:** The copy of a checkpoint freed only the request ID index. Retained segments waited for a trim that only the checkpoint could bring.
- **Fix:** If the checkpoint fits only without the voter's own files, `DiscardObsoleteRuns` reads and verifies every page of the leader's later state, and then removes them. The rest of the state stays. Retained segments are released for the leader's trim.
- **Rejected:** Deleting first, as for the index: after a trim these files are data.
- **Cost:** Such a voter transfers the files twice. Until the installation, `quorlog verify` reports them as missing.
- **Tests:** `TestRunsAreDiscardedOnlyForAVerifiedReplacement`, and the case `lagging_voter_cannot_replace_its_version_files`.
