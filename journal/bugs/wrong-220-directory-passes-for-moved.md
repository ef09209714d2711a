# wrong-220: A directory of the original passed for one that had moved with a copy

- **Found by:** A model, from what the fix of [wrong-44](wrong-44-empty-voters-lower-move-term.md) left.
- **Symptom:** Only the lagging and the empty voters of a copy reached the original's archive. `restore` with one of the original's directories returned the copy's events without asking.
- **Cause:** The recorded term of the move was too low, and any directory with a later term counted as proof that the cluster itself had moved.
- **Fix:** A directory counts only if its state file has one of the addresses that the move registered. Otherwise `restore` asks, at the first batch after the directory's last term.
- **Cost:** Up to one read of each registration for each directory. After a real move, `restore` also asks if the archive has a later term than the directories, and no voter's `--advertise` equals its registered address in `--voters`.
  Without a directory, the printed `--end-offset` still follows the low term, and so omits the original's events that only the copy uploaded.
- **Tests:** `TestDirectoryAtFormerAddressesProvesNoMove`, and the case `restore_trusts_move_term_of_lagging_copy`.
