# Large lists of cursors fail on a distant gateway

- **Found by:** An independent model tester.
- **Symptom:** Half of 60 concurrent lists of 1,200 cursors get `overloaded` on a healthy gateway of 128 MiB with a round trip of 100 ms to the leader. So do lists of any size under a leader of v0.2.0.
- **Cause:** It is the remainder of promise-60, and came with the fix of crash-5. A list above 32 KiB holds one of two slots, each sized for all cursors, during three round trips.
- **Fix:** None was attempted, and the bug is open. The leader could report a list's size, so that the member reserves only that much. An earlier leader cannot. Undoing the fix of crash-5 would let lists exceed the memory limit, which is worse.
- **Tests:** The case `large_cursor_lists_fail_on_distant_gateway`, which is expected to fail.
