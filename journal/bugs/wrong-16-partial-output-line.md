# `tail --cursor >> FILE` joined a partial line with the next event

- **Found by:** An independent model tester.
- **Symptom:** After a full disk, the next run's first event continued the partial line, so the file had no line for that event.
- **Cause:** A failed write left its first bytes in the file, and the next run did not look at the file's end.
- **Fix:** `read` and `tail` truncate what a failed write left in a regular file. `tail --cursor` refuses a file that still ends in a partial line, as after a power loss. Ending that line would present half an event as a whole one, and deleting it could remove another writer's bytes.
- **Cost:** A restart after a power loss can need an operator. A file that the user may write but not read is not checked.
- **Tests:** `TestPartialWriteIsRemovedFromAFile`, `TestCursorRefusesAnOutputThatCouldSkipEvents` and the case `tail_cursor_corrupts_line_after_partial_write`.
