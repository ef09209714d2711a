# Seeds that had missed a restore stopped a healthy gateway

- **Found by:** An independent model tester. The fix of loss-28 caused it.
- **Symptom:** With no other cluster, a gateway closed its ports when the suspended gateways in its `--join` returned with the cluster ID from before a restore.
- **Cause:** The handshake with a seed of another ID failed, so the review could not see that the seed had no leader, and counted it as a running cluster.
- **Fix:** A survey dials with `Dialer.AcceptsAnyCluster`, as a new member does, and gets every seed's report. Only seeds with a leader overrule a selection, whatever their ID. Seeds of v0.1.0 name no leader, so their ID suffices.
- **Cost:** A member in an unrelated cluster stops only once production has a leader.
- **Tests:** `TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection`, and the case `gateway_stops_when_seeds_miss_restore`.
