# Small lists of cursors failed on a distant gateway

- **Found by:** An independent model tester.
- **Symptom:** Half of 60 concurrent lists of one cursor failed, most with `no_quorum`, on a healthy gateway of 128 MiB with a round trip of 100 ms to the leader.
- **Cause:** It came with the fix of crash-5. Every list held one of two slots, each sized for all cursors, during three round trips. The wait for a slot used up the request's timeout.
- **Fix:** A member first asks for the entries on condition that they have at most 32 KiB, in one of 32 times as many slots. Only a larger list takes a large slot. A request that has waited for most of its timeout gets `overloaded`.
- **Cost:** One more round trip for a large list, and a state operation of wire version 3. Under an earlier leader every list counts as large. Large lists still wait for each other.
- **Tests:** `TestOnlyALargeListHoldsALargeSlot`, and the case `concurrent_cursor_lists_fail_on_distant_gateway`.
