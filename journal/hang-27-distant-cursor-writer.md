# A distant writer of a cursor starved behind a nearer one

- **Found by:** An independent model tester.
- **Symptom:** `cursors set` over a slow link failed with `no_quorum` while a consumer saved the same cursor.
- **Cause:** The consumer always wrote between the distant writer's ticket and its write, so each ticket was stale.
- **Fix:** The leader queues the writes of a cursor once one write has had two stale tickets. A refused writer gets its answer at the head of the queue, and the others wait until its retry is decided, for at most 2 s.
  The retry is recognized by its value and condition. `Machine.Apply` and the formats are unchanged, so a delayed write still cannot move a cursor backward. A member whose retries use up its timeout answers `overloaded`.
  Queueing at the first stale ticket stalled concurrent creators of a cursor, whose losers are forbidden and never retry.
- **Cost:** The near writer waits two round trips of the distant one, or 2 s if that stops after its second stale ticket. A writer whose two round trips exceed 2 s can still starve. It needs a leader of this release.
- **Tests:** `TestDistantWritersSucceedBesideANearOne`, `TestOnlyASecondStaleTicketDelaysOtherWrites`, `TestContentionIsNoLossOfTheQuorum`, and the case `distant_cursor_write_starves`.
  That case could pass by chance, so its consumer no longer pauses, its link is slower, and its client can reach no other address.
