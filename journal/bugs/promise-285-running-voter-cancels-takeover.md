# promise-285: A running old voter cancels the takeover of a slow replacement (open)

- **Found by:** An independent model tester.
- **Symptom:** At 5 MB a second, with a window of 1 MiB and syncs of 20 ms, the replacement retired after an accepted takeover. Three or four takeovers were needed.
- **Cause:** The old voter takes a higher incarnation 3 s after the replacement's first fence. Since the fix of loss-350, any higher incarnation ends the attestation, also that of the very process against which it was given.
- **Fix:** None was attempted. An incarnation's address does not show whether its directory is the same. The fix of loss-350 stays, because that bug lost events.
- **Cost:** None.
- **Tests:** `running_voter_cancels_takeover_of_slow_replacement`, which is expected to fail. It depends on timing.
