# promise-11: `bench` failed on a healthy cluster

- **Found by:** An independent model tester.
- **Symptom:** It exited with 1 after all voters had moved under it, and could not start while the archive was down.
- **Cause:** It read the log back from the voters' first addresses, and found the end of the log with a read at offset 0.
- **Fix:** If no voter answers at the end, it asks `--servers` for the voters again. Its first read is at the end offset that a ready voter reports.
- **Cost:** After a move, the verification starts one `--timeout` later.
- **Tests:** `bench_fails_after_voters_move`, `bench_cannot_start_during_archive_outage`.
