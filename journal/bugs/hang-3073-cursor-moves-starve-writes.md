# hang-3073: cursor moves starved `cursors set` and `set-owner`

**Found by** an independent model tester, with a worker that pipelined 1,000 moves a second.

**Cause.** Each move makes all tickets of its cursor stale, and a [reservation](../decisions/cursor-reservations.md) held only saves. A writer whose attempts took under 30 ms never reserved.
`set-owner` repeated a compare-and-set without a deadline.

**Fix.** The sequencer holds the moves of a reserved cursor. The reservation commits an ineffective record before it returns, so the ticket covers the moves that were already ordered.
Any writer reserves after eight stale attempts, and a reservation waits for an earlier one instead of replacing it. `set-owner` reads the cursor after it has its ticket, so it can reserve too.

**Rejected.** Tickets that ignore moves: an abandoned save could then undo a later move.

**Cost.** The moves of one cursor wait for about two round trips of the other writer, and at most 2.5 s.

**Tests:** `cursor_moves_starve_cursor_write`, `cursor_moves_starve_owner_change`, `TestReservationWaitsForTheEarlierOne`.
