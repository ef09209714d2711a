# An unreadable block in the last segment stopped a voter at every start

- **Found by:** An independent model tester.
- **Symptom:** One bad sector under an old, committed event made a voter exit at every start, beside four healthy voters. A running voter reported no damage.
- **Cause:** A read error became repairable damage only in sealed segments, because the zeros that replaced the block could pass for a torn write in the last one.
- **Fix:** In the last segment, a block that fails two reads is replaced with `0xff` bytes, which fail verification and never look like a torn write, also in the copy that a repair writes. An unreadable block after the recovered tip always counts as a known loss.
- **Cost:** None in speed or format. An unreadable block after the tip counts as a loss even if it held nothing acknowledged, unless the freshness marker proves that.
- **Later changes:** This fix took transient read errors for permanent damage. loss-40, hang-60 and hang-61 correct that: a repair no longer copies filler bytes, and an unreadable block after the tip stops the voter instead of counting as a loss (hang-62).
- **Tests:** `TestUnreadableCommittedBlockOfTheLastSegmentIsRepaired`, `TestScrubberFindsAnUnreadableBlockOfTheLastSegment`, `TestUnreadableLastBatchIsNoTornWrite`, `TestRepairKeepsTheEvidenceOfAnUnreadableLastBatch`, and the case `unreadable_sector_in_last_segment_is_never_repaired@old_batch`.
