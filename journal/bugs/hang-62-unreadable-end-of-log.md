# A bad sector under the newest batches stopped a voter at every start

- **Found by:** An independent model tester.
- **Symptom:** One unreadable block under its newest event made a voter exit at every start, beside four healthy voters.
- **Cause:** Since the fix of hang-60, a read error was never recorded as a loss, because a majority that records one needs a restore although the error may end.
- **Fix:** The voter asks the others for their status before it exits. If a leader and a majority of all voters serve its cluster in one term without it, they have every acknowledged batch. It then records the loss and recovers as after any other. A voter that warns of damage in its log does not count, because it may lack the unreadable batch; the first version counted it. Nor do voters that are recovering or starting, so read errors never make a majority record a loss, and hang-60 stays closed.
- **Cost:** A transient error at start-up can make a minority copy the end of its log again, and count as lost until then. Such a start takes up to 2 s longer. The voter still exits if no majority answers at the addresses of `--voters`, or if both state files are unreadable.
- **Tests:** `TestUnreadableLogIsALossOnlyBesideAServingMajority`, `TestServingMajorityNeedsALeaderAndVerifiedVotersOfItsTerm`, and the cases `unreadable_sector_in_last_segment_is_never_repaired@last_batch` and `read_errors_at_start_stop_cluster_for_good`.
