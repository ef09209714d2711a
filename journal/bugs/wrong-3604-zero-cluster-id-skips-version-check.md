# wrong-3604: a zero `cluster_id` skips the check of expected versions

- **Found by:** An independent model tester.
- **How it showed:** A restored cluster stored an HTTP append with an expected version above 0 and a `cluster_id` of 32 zeros.
- **Cause:** The check of versions tested the parameter's presence, and the check of positions takes the zero ID as absent.
- **Fix:** Both take the zero ID as absent.
- **Tests:** `zero_cluster_id_skips_version_check`.
