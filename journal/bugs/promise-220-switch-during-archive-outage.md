# promise-220: A switch to host names during an archive outage is recorded as a move (open)

- **Found by:** A model, from what the fix of promise-70 left.
- **Symptom:** `restore` asks whether a copy has run. The printed `--prefer` keeps all events.
- **Cause:** The last voter to restart has admitted no peer at a registered address. If it uploads before another voter has registered its new address, it records a move.
- **Fix:** None. Two were considered, and not built. A marker at the start that changes `--voters` would also hide a test that runs on the original's disks at other addresses, before they are rolled back.
  Waiting for the other voters' registrations would stop the uploads of a moved cluster while those voters lack the archive. Both are worse than the question.
- **Tests:** `restore_asks_about_move_after_switch_during_archive_outage`, which is expected to fail.
