# Seeds that had missed a move stopped a healthy gateway

- **Found by:** An independent model tester.
- **Symptom:** With no other cluster, a gateway closed its ports when the paused gateways in its `--join` returned with outdated voters.
- **Cause:** The review of loss-25 counted seeds without a leader as another cluster.
- **Fix:** Seeds with the member's cluster ID overrule it only if they have a leader. Seeds with another ID were left to [hang-47](hang-47-seeds-that-missed-a-restore.md).
- **Cost:** A member in a copy stops only once production has a leader.
- **Tests:** `TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection`, whose row for a majority without a leader required the bug, and the case `gateway_stops_when_paused_seeds_miss_move`.
