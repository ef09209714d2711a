# `archive release --force` accepted a running v0.3.0 cluster, and never ended

- **Found by:** An independent model tester.
- **Symptom:** Production ran v0.3.0 and was released by mistake. It uploaded further objects, and a rehearsal's trim then deleted its first ones.
- **Cause:** A missing manifest counted as a stopped cluster. The release named that manifest's time, which was zero before and after any upload.
- **Fix:** Nothing in such an archive shows whether an idle cluster runs, so the command refuses it without `--attest-stopped`, as `restore` does. The release names the last object, and ends with any later one. A release that names the zero time no longer counts.
- **Rejected:** Comparing with the last listed object. The deletions that the release permits can remove that object, which would end the release.
- **Tests:** The case `release_accepts_running_previous_release`, and `TestOnlyRetiredClustersKeepNoObjectAlive`.
