# `--save-on-read` skipped the newest event

- **Found by:** An independent model tester.
- **Symptom:** A consumer read the only event and crashed while it processed it. The next run started after that event.
- **Cause:** A write counts as processed once the next one is read. The newest event, and the last of `--limit`, had no next write, and counted once they were read.
- **Fix:** The exception is gone. The cursor stays at the first event of the last write that the consumer has read.
- **Cost:** Each run repeats the last event of the previous one. The cursor of an idle pipeline lags by that event, and with a filter by all offsets since. `--limit 1` could never advance, and is refused on a pipe or socket. Files and terminals are unchanged.
- **Tests:** `TestCursorStaysAtTheLastEventAfterItIsRead`, `TestFilteredPageAdvancesTheCursorOnlyBeforeTheFirstEvent` and the case `save_on_read_skips_newest_event`.
