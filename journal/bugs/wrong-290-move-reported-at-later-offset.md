# wrong-290: `restore --source` reported a move at an offset where none had happened

- **Found by:** An independent model tester.
- **Symptom:** After a real move and a later rolling switch to host names, `restore` with a directory from between them named a later election as the move, and offered to discard the events after it.
- **Cause:** The fix of [wrong-220](wrong-220-directory-passes-for-moved.md) compared the directory only with the current registrations, and reported the first batch after the directory's last term.
- **Fix:** The object in `moves/` also has the new addresses, and a directory with one of them proves the move. Otherwise `restore` names the recorded move's offset and time, apart from the offset of `--end-offset`.
- **Rejected:** Recording `--advertise` too. A copy in another network may keep it, so the original's directory would pass for a moved one again.
- **Cost:** The object has more lines; no earlier release reads its contents. `restore` still asks, with the true offset, if no `--advertise` equals its address in `--voters`, or if v0.2.0 recorded the move and all addresses have changed since.
- **Tests:** `TestDirectoryAtFormerAddressesProvesNoMove`, and the case `restore_asks_about_move_that_source_proves`.
