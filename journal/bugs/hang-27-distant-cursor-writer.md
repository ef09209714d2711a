# A distant writer of a cursor starves behind a nearer one

- **Found by:** An independent model tester.
- **Symptom:** `cursors set` over a slow link failed with `no_quorum` while a consumer saved the same cursor.
- **Cause:** The consumer always writes between the distant writer's ticket and its write, so each ticket is stale.
- **State:** Open. A member whose retries use up its timeout now answers `overloaded` (`TestContentionIsNoLossOfTheQuorum`).
- **Attempts:** The leader queued a cursor's writes, and reserved its lock for up to 2 s for the retry of a refused writer. That fixed the case.
  Queueing at the first stale ticket stalled concurrent creators of a cursor, whose losers never retry. Queueing at the second caused [hang-120](hang-120-abandoned-cursor-writers.md), which is worse, so the queue was removed.
  The leader cannot know whether a retry will come, so any reservation lets a stopped writer delay the others, whose waiting writes occupy their gateways' query slots.
- **Options without a reservation:** The leader cannot tell a distant writer's request from the late copy of a cancelled one, which must not overwrite a later write. A ticket with a deadline does not cover a cancellation.
  Reporting success for a write that counts as overwritten is linearizable only if the other writer is unconditional, which `tail --cursor` is not, and has no version to return.
- **Test:** The case `distant_cursor_write_starves`. It could pass by chance, so its consumer no longer pauses, its link is slower, and its client can reach no other address.
