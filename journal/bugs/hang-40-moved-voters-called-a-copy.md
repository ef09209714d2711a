# The commands took moved voters for a copy of the cluster

- **Found by:** An independent model tester.
- **Symptom:** After three voters moved at once, `recover` through a running gateway called them unreachable and sent no attestation.
- **Cause:** The fix of loss-7 compared each voter with the gateway's addresses, which are outdated until there is a leader.
- **Fix:** If a voter was rejected, the command adds the addresses that the accepted voters use, and asks again.
- **Cost:** A second round of status requests in that case.
- **Tests:** The case `commands_call_moved_voters_a_copy`.
