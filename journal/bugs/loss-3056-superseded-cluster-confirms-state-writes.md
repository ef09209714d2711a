# loss-3056: superseded cluster confirms state writes

- **Found by:** An independent model tester.
- **How it showed:** A superseded cluster confirmed a cursor write and a token revocation, which its successor lacked.
- **Cause:** Only appends and trims consulted the refusal.
- **Fix:** The leader refuses every write of the replicated state where it submits them, except the cluster's own records of its archive and voters, and the write that advances the log's time for a read.
- **Tests:** `superseded_cluster_confirms_cursor_write`, `superseded_cluster_confirms_token_revocation`.
