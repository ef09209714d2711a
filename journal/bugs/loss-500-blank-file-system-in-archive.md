# loss-500: `restore` accepted a blank file system in the place of a cluster's directory

- **Found by:** An independent model tester, in the fix of [loss-410](loss-410-unmounted-subdirectory-of-archive.md).
- **Symptom:** The directory of a restored successor held only `lost+found`. `restore` exited with 0, and had 10 of 30 events.
- **Cause:** The listing skips `lost+found`, but the check for empty directories counted it as an entry.
- **Fix:** A directory with only that entry counts as empty.
- **Cost:** A blank file system that was mounted ahead of its first object stops `restore` too. `--end-offset` waives the check.
  A wrong file system with other entries is still not detected (limit-10).
- **Tests:** The case `restore_takes_unmounted_subdirectory_for_empty`.
