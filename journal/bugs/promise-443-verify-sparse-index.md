# promise-443: `verify` ignored damaged sparse index files

- **Found by:** An independent model tester.
- **Symptom:** With a flipped bit in `log/sparse-index/*.idx`, `verify` printed `intact`.
- **Cause:** It never read those files, because a member rebuilds them.
- **Fix:** It checks the checksum of each one that belongs to a sealed segment or a cache. They are written without a sync, so a file that lacks whole sectors counts as an incomplete write, not as damage.
- **Cost:** One small read for each segment.
- **Tests:** `TestVerifySeparatesDamagedAndTornSparseIndexFiles`, and the case `verify_ignores_damaged_sparse_index`.
