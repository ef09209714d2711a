# Member-wide bounds on clients

Each connection was bounded, but their sum was not. `TestStalledClientsOccupyBoundedMemory` stalls 500 clients of one kind. Live
heap in MiB, measured once each:

| Stalled in | No budget | 256 MiB budget |
|---|---|---|
| The kind with the smallest heap | 509 | 155 |
| The kind with the largest heap | 1,533 | 273 |

Those rows omit the native protocol: the test's handshake was one byte short, so the server rejected its clients and the heap stayed at 3 MiB.
With a valid one, stalled frames hold 260 MiB and stalled pages 133. The test now also fails if the heap is too small.

| When the budget is full, for an upload | Verdict (reasoned; only the last was built) |
|---|---|
| Wait | Partial requests deadlock, each holding a part and waiting for more. |
| Refuse | Stalled clients lock out all large requests and reads until their 10 to 30 s timeouts, and can then return. |
| Evict the oldest | Under a burst of active clients, each evicts another before it finishes. |
| Evict what is unchanged for 1 s, and otherwise refuse | Chosen. Under pressure it also evicts a client that needs over 1 s for one page or frame. |

Sizes round down to 32 KiB, so a small append takes no lock. The connection limit bounds those remainders. Kernel socket
buffers are not counted.

Clients and members share a port, and only the handshake tells them apart. Closing new connections at the client limit would
lock out peers, so a small pool holds them until their handshake, and evicts the oldest. A client that names a member's channel is
outside both budgets, because members are not authenticated.

## Reads were charged for the wrong thing

A page was charged by its stored size, once for each reader, and was refused if that did not fit. Three loads on members with two cores showed
both errors. The figures are single runs on a machine that other jobs kept busy.

| Load | Before | After |
|---|---|---|
| 1,000 HTTP tails of compressed JSON that stop reading: peak resident memory | 2,523 MiB | 307 to 338 MiB |
| 300 live HTTP tails, and one append of 4 MB: tails ended with `overloaded` | 238 | 0 |
| 30 lines of 8 MB with 330,000 headers each: peak resident memory | 1,862 MiB | 428 to 456 MiB |

| What was held | Change |
|---|---|
| Up to 2 MiB of decompressed batches, or one of 5 MiB | Charged. Readers of a batch of 32 KiB or more share one copy and one charge. A new tail decompresses 256 KiB at a time. |
| An event's whole JSON: 6 MB for a header name of control characters | The buffer has a fixed size, and is sent in the middle of an event. |
| 48 bytes for each decoded header, in each reader, in the leader and in a relay | Members leave headers encoded (`event.RecordView`). |
| The scanned page behind a filter's selection | Charged below the filter, with a bound on the selection. |
| All decoded events of a JSON line (145 MB allocated) or of a Kafka batch | One event at a time (9 MB), and one large line for each thread. |

Correct charges fill the budget sooner, so refusing would have ended more healthy tails. We considered:

| When a page does not fit | Verdict |
|---|---|
| Wait with the page | Not built. The waiting pages are the unbounded memory. |
| Drop the page whenever a write blocks | Not built. It isolates best, but a native frame references its batches and cannot be resumed. |
| Reserve the largest possible page before reading | Not built. That is over 10 MiB, so about 20 readers could be served at once. |
| Discard the page, queue for its size, and read it again | Chosen. It costs a second read, and only under pressure. |

A stalled reader is found only by admitting it and waiting 1 s, so 1,000 of them take about 6 s to pass one queue. Serving the newest first
does not help a reader that was queued in the middle of the burst. There are therefore two queues with their own shares, and a connection moves to the second
once it has shown that it reads. Uploads keep a quarter that reads cannot take.

The first rule for that queue was 16 MiB sent, or a page of at most 256 KiB. It was wrong for a live tail, which fell behind for lack of CPU, then had a
larger page, and queued behind the burst. Lag of a live tail at 3,000 appends a second while 1,000 stalled replays arrive, in three runs each:

| Variant | p99, ms |
|---|---|
| Before any of this | 1,971 to 3,556 |
| Two queues | 1,991 to 2,407 |
| And replays yield the CPU after each write | 2,979 to 3,353 |
| Instead, priority for a reader that has reached the end of the log | 780 to 3,023 |
| Both | 67 to 197 |

Neither helps alone. Of nine further runs with both, eight had 61 to 171 ms. One had 3,332 ms, at a load average of 115 on 32 cores, and we did not find out why.
A tail that is already behind at its first page would explain it.

Two details cost CPU time in `BenchmarkReplay` of `httpapi`, for 30 replays in five alternating runs. Both are corrected in the last row.

| Variant | CPU seconds |
|---|---|
| Before | 4.3 to 4.7, and 4.1 to 4.4 beside the last row |
| Writes of 132 KiB instead of 128, which probably start a third TCP segmentation unit | 5.1 to 5.4 |
| And a yield after each write, which wakes idle threads | 5.6 to 6.1 |
| Writes of 128 KiB, and a yield only with more readers than threads | 3.9 to 4.4 |

`BenchmarkTailReplay` and `BenchmarkPostEvent` did not change. `BenchmarkDecodeLine` went from 5 allocations to 2 for one event, and from 17 to 8 with three
headers. `BenchmarkConvertToAppend` went from 1,002 to 2.
