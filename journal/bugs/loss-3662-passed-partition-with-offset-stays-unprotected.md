# loss-3662: a recovered group stayed unprotected in an idle partition with an offset

- **Found by:** an independent model tester.
- **Symptom:** A trim passed one partition's offset. The group restarted and committed elsewhere, and a trim without names then removed new records of that partition.
- **Cause:** The fix of loss-3581 ended only the pass of a partition without an offset.
- **Fix:** Every passed cursor of a group stores the end of the log and the index at its pass. A cursor with an offset keeps its version, so that cannot serve as the index.
  If a quota refuses the larger value, the next trim stops at the cursor until it is named again. A change of the owner keeps both values, and counts as a commit of the group.
- **Tests:** kafka/recovered_group_loses_records_of_passed_partition_with_offset, `TestTrimsOfLevel5KnowWhatEachReaderLoses`.
