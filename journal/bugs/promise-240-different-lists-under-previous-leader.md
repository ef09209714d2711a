# Lists with different prefixes waited for each other on a distant gateway

- **Found by:** The fix of [promise-61](promise-61-large-cursor-lists.md), of which it is the remainder.
- **Symptom:** 33 of 60 concurrent lists of 43 KiB with different prefixes got `overloaded` on a gateway of 128 MiB with a round trip of 100 ms to the leader. So did lists of any size under a leader of v0.2.0.
- **Cause:** Each held one of two slots during three round trips, because the member had to expect all cursors in the reply.
- **Fix:** No leader [runs v0.2.0](../decisions/requiring-wire-version-3.md) any more. A list above 32 KiB is next attempted with a limit of 256 KiB, in an eighth of the memory. The 60 lists take 1.9 s.
  Cursors have 4 MiB, so at most 16 lists with disjoint prefixes are larger.
- **Options that were rejected:** One shared list of all cursors would send up to 4 MiB over the slow link for each small request. A pool of its own for the new class would add to a peak that is already 120 of 128 MiB.
  Shrinking a slot after the first reply makes the later list of claims wait for memory while it holds some. Parallel round trips would understate the lag.
- **Cost:** One more round trip for a list above 256 KiB.
- **Tests:** `TestOnlyALargeListHoldsALargeSlot` and the case `different_large_cursor_lists_fail_on_distant_gateway`. The first version answered with empty lists, which only the former noticed, so the case now counts the cursors.
