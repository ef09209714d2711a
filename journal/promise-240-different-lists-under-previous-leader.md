# Lists with different prefixes wait for each other on a distant gateway (open)

- **Found by:** The fix of [promise-61](promise-61-large-cursor-lists.md), of which it is the remainder.
- **Symptom:** Half of 60 concurrent lists with different prefixes get `overloaded` on a gateway of 128 MiB with a round trip of 100 ms to a leader of v0.2.0. By the code, so do different lists above 32 KiB under any leader.
- **Cause:** Each holds one of two slots during three round trips, because the member must expect all cursors in the reply.
- **Options that were rejected:** A leader of v0.2.0 cannot state a list's size. One shared list of all cursors would send up to 4 MiB over the slow link for each small request.
  Shrinking a slot after the first reply makes the later list of claims wait for memory while it holds some. Parallel round trips would understate the lag.
- **Tests:** The case `different_cursor_lists_fail_under_previous_leader`, which is expected to fail.
