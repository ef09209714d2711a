# `cursors prune` failed once a trim had passed a group

- **Found by:** An independent model tester.
- **Symptom:** It exited with `trimmed`, also for an idle group.
- **Cause:** Its search for unread records began below the log's start.
- **Fix:** That read now skips a trimmed range without records of its partitions, so `trimmed` means that the group has an unread record.
- **Tests:** The case `prune_fails_after_trim_has_passed_a_group`.
