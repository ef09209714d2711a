# A slow gateway was ready for good after a few changes of leader

- **Found by:** An independent model tester.
- **Symptom:** A gateway that was 200 ms later than the others of its zone passed `/readyz` once its verdict had expired between leaders.
- **Cause:** The fix of hang-3116 takes the first round trips to a new leader for a distance, and did so even where the leader compares within a zone.
- **Fix:** A gateway with a zone accepts every verdict again. One without a zone still cannot tell up to 250 ms of delay from a new leader's distance.
- **Tests:** The case `slow_gateway_stays_ready_after_leader_changes`.
