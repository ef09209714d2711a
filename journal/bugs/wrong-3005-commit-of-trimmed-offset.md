# A reset to the earliest offset committed a trimmed one

- **Found by:** An independent model tester.
- **Symptom:** kafkajs looped for ever or skipped every record. `cursors set NAME 0` did the same to any group.
- **Cause:** A commit of -2 and OffsetFetch both used the topic's first offset.
- **Fix:** Both use the earliest offset of ListOffsets. OffsetFetch leaves a cursor below it only if a trim has marked it as passed.
- **Tests:** The cases `commit_of_earliest_offset_ignores_trim` and `kafkajs_group_never_recovers_from_trim`.
