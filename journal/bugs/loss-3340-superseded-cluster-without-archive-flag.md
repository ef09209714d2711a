# loss-3340: superseded cluster without archive flag

- **Found by:** Reading the code during the fix of loss-3056.
- **How it showed:** Superseded voters that were restarted without `--archive` acknowledged appends, although their replicated state named the successor.
- **Cause:** Only the archiver read that state.
- **Fix:** A voter without an archive has a tracker of successors too, without a store.
- **Tests:** `superseded_cluster_acknowledges_without_archive_flag`.
