# promise-501: the refusal at another cluster's empty directory did not name `--cluster-id`

- **Found by:** An independent model tester, in the fix of [loss-410](loss-410-unmounted-subdirectory-of-archive.md).
- **Symptom:** A full disk left an empty directory of an unrelated cluster in a shared archive. `restore --source` stopped, and advised only to change that directory or to state an end offset.
- **Cause:** The message omitted that `--cluster-id` limits the check to one cluster.
- **Fix:** It names the flag, and the condition under which it is safe. The refusal stays, because the absent files may be those that show that the other cluster is a successor.
- **Cost:** None.
- **Tests:** The case `restore_takes_unmounted_subdirectory_for_empty`.
