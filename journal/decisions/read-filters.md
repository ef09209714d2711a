# Filters and `tail --cursor`

## Filtered pages

An unfiltered native page is whole batches, which the server never decodes. Dropping only the batches without a match would save
little, since at peak a batch holds dozens of producers' events. A filtered page therefore holds copies of the matching events, and
the last scanned batch's chained checksum, with which the client still pins the history.

`go test ./internal/testing/e2e -run '^$' -bench Filter -benchtime 700ms`: one Go client reads 500,000 zstd-compressed JSON events from a
follower over loopback, on a quiet 32-core machine. Millions of scanned events a second, over three alternating runs:

| Events that match | Buffer grown by `append` (kept) | Buffer doubled |
|---|---|---|
| No filter | 0.81 to 0.82 | 0.77 to 0.85 |
| 100% | 0.28 to 0.33 | 0.31 to 0.33 |
| 10% | 1.15 to 1.32 | 1.18 to 1.24 |
| 1% | 1.56 to 1.87 | 1.75 to 1.80 |
| None | 1.64 to 1.90 | 1.64 to 1.80 |

A filter that matches everything is 2.7 times slower than none: both sides parse each event, and it travels uncompressed. The guess
that regrowing the page's buffer was a large part of that was wrong. Doubling it gained nothing beyond the noise, and was removed.

## What counts as printed

A successful write to a pipe proves little. If the reader exits, up to 64 KiB stay in the pipe, and a cursor that covered them
would skip those events. `tail --cursor` subtracts the pipe's unread bytes (`FIONREAD`), except at a normal exit while the reader
is alive; there, subtracting would repeat events after every `tail --limit N | cat`. It writes whole events in pieces of at most
`PIPE_BUF`, unless one event is larger, so the count is exact even when a signal arrives during a blocked write.

That exception skipped events at a shutdown. [cursor-delivery](cursor-delivery.md) describes what replaced this rule.
