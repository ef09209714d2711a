# An upload with acks=0 crawled above a small client window

- **Found by:** An independent model tester, together with [loss-480](loss-480-unordered-resends-behind-a-chain-gap.md).
- **Symptom:** With `--client-window 64KiB` and an fdatasync of 10 ms, a librdkafka producer with `acks=0` stored under 900 of 20,000 records in 30 s. The gateway abandons an append after a minute.
- **Cause:** The resends came in any order. The leader held the later ones, which filled the client's window, and their predecessors waited behind it.
- **Fix and cost:** Those of loss-480. The same upload then took 13 s.
- **Tests:** `TestAppendsWithoutAcksAreResentInSequenceOrder`, and the case `kafka_upload_without_acks_stalls_above_client_window`.
