# hang-3603: `token list` fails on a superseded cluster

- **Found by:** An independent model tester.
- **How it showed:** The command exited with `outcome_unknown` after its timeout.
- **Cause:** Each token command first writes the admin's own record. It ignored the code `superseded`, which never arrives: an earlier copy of a state write may still commit, so `WriteRecord` reports an unknown outcome.
- **Fix:** The command skips that write if the status says `superseded`.
- **Tests:** `superseded_cluster_fails_token_list`.
