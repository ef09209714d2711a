# `read --until` omitted the last events of a period that had just ended

- **Found by:** An independent model tester.
- **Symptom:** Adjacent exports with `--since` and `--until` exited 0 and lacked events that no later period had.
- **Cause:** `printLog` stopped at the end offset of its first page. Batches with earlier timestamps were still being synced.
- **Fix:** A leader read whose `--until` is past on the client's clock continues until `IsUntilReached`, and fails if the log's time has not passed it after 10 s without a page. If the first page found no event since `--since`, the remainder starts by time again, so that no earlier event is printed.
- **Cost:** Such a read on an idle log waits for one empty batch. A follower read and a future `--until` still end at the end of the log, as documented.
- **Tests:** The case `read_of_adjacent_past_periods_skips_events`.
