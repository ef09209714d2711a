# The bounds of runs exceeded --index-memory

- **Found by:** An independent model tester.
- **Symptom:** With request IDs such as `parcel-N/scan`, the index took many times its limit, above all in a rebuild.
- **Cause:** Each run kept up to 1 MiB of bounds in memory, one for each prefix, outside the budget. A rebuild has hundreds of runs.
- **Fix:** Bounds beyond a run's first page count against the filters' budget, and take at most a quarter of it. A run whose bounds do not fit is searched through its filter alone, and a merge reads them from the disk. The bounds of memory tables count against the tables' budget.
- **Cost:** With many prefixes, filters get up to a quarter less memory. Growing IDs with many prefixes can need disk reads under a small limit.
- **Tests:** `TestBoundsOfManyStreamsStayWithinTheMemoryLimit`, and the case `index_bounds_exceed_index_memory`.
