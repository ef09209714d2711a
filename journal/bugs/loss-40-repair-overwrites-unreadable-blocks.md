# A repair overwrote intact blocks that it could not read

- **Found by:** An independent model tester.
- **Symptom:** Transient read errors on one voter at a time destroyed about 30 % of the events in each voter's last segment, and some events on all five. The voters reported that all damage was repaired.
- **Cause:** A repair copies its segment, and the copy had filler bytes for every block that failed to read, also outside the repaired range. It then replaced the intact file. Sealed segments always had this flaw, and the fix of crash-7 extended it to the last segment and to truncations.
- **Fix:** After a read error, a copy replaces the file only if every batch in it verifies. Otherwise the repair fails, and the next one replaces all affected batches of the segment together, so that two bad sectors do not block each other's repair. A truncation that must copy a segment fails on a read error. A follower's cache never copies a segment, and needed no change.
- **Cost:** One more scan of the segment after a read error. A voter exits if a truncation must copy an unreadable block.
- **Tests:** `TestRepairKeepsABlockThatItCanNeitherReadNorReplace`, `TestTruncationKeepsAnUnreadableBlockOfASealedSegment`, `TestRepairIgnoresUnreadablePreallocatedSpace`, and the case `repairs_during_read_errors_destroy_intact_events`. `TestRepairKeepsTheEvidenceOfAnUnreadableLastBatch` expected the repair to overwrite the unreadable batch, and now requires that the batch survives.
