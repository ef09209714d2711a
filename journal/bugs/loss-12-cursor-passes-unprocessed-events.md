# `tail --cursor` skipped events for a consumer that reads ahead

- **Found by:** An independent model tester.
- **Symptom:** A pipe into `quorlog append` lost 1,899 of 2,000 events, one into Node's readline about 990, and a TCP socket 398. Any consumer could miss the newest event.
- **Cause:** [The design](../decisions/cursor-delivery.md) took the next read as proof that the previous write was processed. That holds only for a sequential consumer, which the command cannot observe. On TCP, an empty send queue proves only that the peer's kernel has the bytes.
- **Fix:** A pipe or socket is refused before the cursor is created. `--save-on-read` keeps the earlier behaviour for a user who states that the consumer is sequential, and a network socket is refused even then. An acknowledgement channel from the consumer would be a new feature, and the APIs already let a consumer save its own cursor.
- **Cost:** Pipelines need an upgrade step. With the flag, the newest event still counts once it is read: otherwise `--limit 1` could never advance.
- **Tests:** `TestCursorRefusesAnOutputThatCouldSkipEvents`, `cursors.txtar`, and the three cases of loss-12.
