# A member stayed without a leader after the archive had returned

- **Found by:** An independent model tester.
- **Symptom:** A gateway or follower that connected during an outage of the archive, and reached no majority of the voters at their known addresses, followed no leader until it was restarted.
- **Cause:** It came with the fix of hang-6. A voter gave up on the member's batch after 2 s, and the member asked again only for a newer batch, which it cannot learn without a leader.
- **Fix:** The member repeats the request once, as a kind that has no timeout. The comparison with a majority runs beside it. A late reply that differs also rejects a voter that the majority had admitted.
- **Cost:** A frame of wire version 3. After a lost object, each voter retries that read for as long as such a connection lasts.
- **Tests:** `TestMemberWithoutMajorityIsAdmittedWhenTheArchiveReturns`, and the cases `member_stays_out_after_archive_returns` and `restarted_follower_cannot_join_during_archive_outage@archive_returns`.
