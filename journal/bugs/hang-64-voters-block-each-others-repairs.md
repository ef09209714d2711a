# Voters blocked each other's repairs

- **Found by:** An independent model tester.
- **Symptom:** With three bad sectors in one segment on each voter, no repair ended and the cluster had no leader, although every event was intact on four disks.
- **Cause:** The fix of loss-40 listed everything from the first to the last unreadable batch of a segment as damage, so that one repair replaces it all. A voter serves no damaged batch, so nobody supplied the batches in the middle.
- **Fix:** Only the unreadable batches are damage. The span that one repair must replace is kept separately, and only joins the ranges that the repair fetches. A copy still replaces a file only if every batch in it verifies.
- **Cost:** None.
- **Tests:** `TestIntactBatchesBetweenUnreadableBlocksStayReadable`, and the case `bad_sectors_on_all_voters_block_each_others_repair`.
