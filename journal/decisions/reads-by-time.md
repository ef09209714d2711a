# Reads by time

## A future `since`

A time after the last event resolved to the end of the log, and `tail` then printed events from before it. The documented recipe for HTTP had the same fault.

No offset is the right answer yet. Tails therefore repeat the search until an event exists. For pages:

| Option | Verdict |
|---|---|
| Refuse every future time | The first release's CLI finds the end of the log that way, and "no events yet" is a correct answer to a query. |
| Omit `next_offset` | A decoder that defaults it to 0 would read the whole log. |
| Refuse a wait that ends before the time, and mark other empty pages | Chosen. A reader that waits means to continue. One that polls without `wait` must check `repeat_since`. |

## Kafka's search by time

Consumers saw producers' times and the search used the log's. With events 10 to 50 minutes late, a search for a record's own time returned offset 0. With a
producer's clock ahead, it skipped the record.

| Option | Verdict |
|---|---|
| Show the log's time, as `LogAppendTime` | Exact and free, but every consumer loses the times of late uploads. |
| Index the running maximum of producers' times | Exact. Voters would have to decompress every batch, and existing archives would have to be read once. Not built. |
| Bound a visible time to 1 s after the log's, and scan from the log's index | Chosen. Only future times change. |

The bound is what a search scans in vain: 70,000 events at peak. Kafka's own limit of one hour would be 250 million. The scan also covers the producers' lag.
When that exceeds 256 MiB or 3 s, as during an import of old data, the answer is early and never late. An exact answer there needs the index.

## When `until` is reached

Timestamps never decrease, so one committed batch at or after `until` proves that a period is complete. An idle log has no such batch, and `tail --until` would wait for the next append.

| Option (reasoned; only the last was built) | Verdict |
|---|---|
| Trust the member's clock | A leader whose clock is behind can still commit an earlier timestamp, which the reader would miss. |
| Wait for the next event | Exact, but a job that reads yesterday hangs on a quiet night. |
| Let an idle leader commit a batch every second | It costs five disks a sync each second for ever, with or without such a reader. |
| Let the reader's member commit one on demand | Chosen. It is a state write whose condition never holds, so it needs no new format and works with a leader of v0.1.0. A member sends at most four a second. |
