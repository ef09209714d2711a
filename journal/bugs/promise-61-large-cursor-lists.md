# Large lists of cursors fail on a distant gateway

- **Found by:** An independent model tester.
- **Symptom:** Half of 60 concurrent lists of 1,200 cursors get `overloaded` on a healthy gateway of 128 MiB with a round trip of 100 ms to the leader. So do lists of any size under a leader of v0.2.0.
- **Cause:** It is the remainder of promise-60, and came with the fix of crash-5. A list above 32 KiB holds one of two slots, each sized for all cursors, during three round trips.
- **Fix:** Requests for the same large list share one call while it waits for its slot. The call stops accepting requests before it reads, so each gets a list from after its own start.
  Tokens with different cursor prefixes share nothing. A waiting request no longer holds a small slot.
- **Cost:** A shared call continues after its requests have ended. Different lists still wait for each other: [promise-240](promise-240-different-lists-under-previous-leader.md).
- **Tests:** `TestWaitingLargeListsShareACallThatStartsAfterThem`, `TestTokensWithDifferentCursorPrefixesShareNoList`, and the case `large_cursor_lists_fail_on_distant_gateway`.
