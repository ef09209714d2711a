# hang-286: The baseline of an earlier move hides a verified peer (open)

- **Found by:** An independent model tester.
- **Symptom:** A gateway that missed three single moves rejected the voters, as in hang-162.
- **Cause:** The fix of hang-290 resumes a stored baseline while any peer still has its incarnation in it. An absent voter kept that of an earlier move alive, and it replaced the directory's own incarnations.
- **Fix:** None was attempted. Comparing with both sets of incarnations is untested. The fix of hang-290 stays, because its trigger takes fewer steps.
- **Cost:** None.
- **Tests:** `stale_baseline_hides_verified_peer`, which is expected to fail.
