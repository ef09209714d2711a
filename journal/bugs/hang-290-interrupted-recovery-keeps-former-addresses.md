# hang-290: A restart during a recovery kept addresses in use among the former ones

- **Found by:** An independent model tester.
- **Symptom:** As in [hang-162](hang-162-single-moves-after-a-relocation.md), if the returning voter restarted before it was verified.
- **Cause:** Only the process that had added the addresses knew which they were, and which incarnations its disk had held before.
- **Fix:** The voter stores both in `relocation-baseline` before it adds the addresses. A later process continues with them while its disk has one of those peers' incarnations. The proof that the cluster is no copy is unchanged.
- **Cost:** One small file, which earlier releases ignore.
- **Tests:** `TestRestartResumesTheBaselineWhileAPeerHasItsIncarnation`, and the case `gateway_rejects_moves_after_interrupted_recovery`.
