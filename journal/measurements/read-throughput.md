# Replay throughput

## Problem

One reader replayed a follower's cold cache at 430 to 505 MB/s of random events. The disk gives 2 to 3 GB/s. All figures come from
`BenchmarkRead` in `internal/testing/e2e`, and count the events' data.

## Changes

The profile put 60% of the CPU time in the client. Its heap is a few megabytes, so Go collected it every few pages and returned the memory
to the kernel, and the receiving goroutine faulted each new buffer in. Records belong to the caller, so buffers cannot be pooled.

These are single runs. The first two rows ran on a machine that other jobs kept busy, and the others on an idle 8-core one.

| Change | Case | MB/s before | After |
|---|---|---|---|
| The client decodes pages ahead, each on its own goroutine | `Tail`, JSON | 612 | 898 |
| 32 MiB of ballast while the client receives over 16 MiB/s | `Tail`, JSON; random | 898; 283 | 1,280; 784 |
| The same ballast in the follower | HTTP tail, JSON; random | 301; 405 | 435; 550 |
| Pages sized by the stored event size, not by 640 bytes | HTTP pages of 1,000, JSON | 213 | 266 |

`quorlog read` now streams after its first page, and shares the HTTP API's JSON encoder. `--format jsonl` had 113 MB/s on the busy machine.

A read by offset found its batch with one direct read, and then read it again. It is one read now. The gain was lost in the noise of the runs.

Joining the pages that are ready, up to 1 MiB, first looked useless: on three 8-core machines `Tail` changed by between -17% and +22%.
Three runs each on an idle 32-core machine then gave 920 to 986 MB/s without it and 1,053 to 1,116 with it, for random events. JSON did not change.

## What limits it

CUBIC instead of BBR did not help (562 MB/s against 738, on two different 8-core machines).
With the files on tmpfs, that rate was only 938 MB/s. Sampled stacks show the follower's one sending goroutine copying and writing for about 60% of the time.

## Result

In those three runs, with a history of 310 MB, JSON replayed at 1,663 to 2,096 MB/s. The HTTP tail had 405 to 429 MB/s of JSON, and 609 to 641 MB/s of
random events. One run of the other cases, on another 32-core machine and before pages were joined:

| From a follower | JSON | Random |
|---|---|---|
| `Client.Tail`, MB/s | 1,303 | 963 |
| The same through a follower with an empty cache | 822 | 461 |
| HTTP tail | 316 | 519 |
| Pages of 1,000: client; HTTP | 283; 253 | 538; 372 |
| `quorlog read`: raw; jsonl | 577; 326 | 535; 337 |
| One event at a random offset, ms: follower read; leader read | 0.48; 0.86 | 0.48; 1.03 |
| Request ID lookup, ms | 0.76 | 0.85 |
| `quorlog read --limit 1`, ms | 15 | 14 |

## Decompressing while encoding

A reader of pages has one request in flight, so the server's steps add up. By the table above, a page of JSON took about 0.6 ms longer
than one of random events, which are not compressed: the whole page was decompressed before its first event was encoded. Now up to three
goroutines decompress ahead of the encoder, and each allocates its own output.

Medians of three replays of JSON on an idle 32-core machine, `go test ./internal/testing/e2e -run '^$' -bench 'Read$/json/replay' -benchtime 1x -count 3 -fill 10s`:

| MB/s | Before | After |
|---|---|---|
| HTTP pages of 1,000 | 316 | 412 |
| HTTP tail | 406 | 549 |
| Client pages of 1,000 | 373 | 461 |
| `Client.Tail` | 1,693 | 1,823 |

## Other designs for random events

Random events replay at about the target of 1,000 MB/s. We put seven changes behind run-time switches, and alternated them on one cluster, five replays each.
These are medians in MB/s, with ranges, on an idle 32-core machine. They repeat the replay in the same processes, which `-benchtime 1x` does not. **We kept none.**

| Change | Disk, first cluster | Disk, second cluster | tmpfs |
|---|---|---|---|
| None | 1,071 (995-1,112) | 967 (946-1,037) | 1,161 (1,101-1,421) |
| A: another goroutine writes a page while the next one's checksum is computed | 1,038 (975-1,043) | 933 (886-1,007) | 1,308 (1,271-1,546) |
| B: disk reads of 768 KiB instead of 256 | 1,118 (1,050-1,158) | 1,031 (1,008-1,042) | 1,129 (1,078-1,507) |
| C: direct reads of the newest sealed segments too | 1,020 (911-1,060) | | |
| D: 24 MiB of read-ahead instead of 8 | 1,078 (1,027-1,170) | | |
| No kernel read-ahead | 1,028 (1,002-1,060) | | |
| The client's buffers are not zeroed | 1,048 (991-1,093) | | |
| The follower's buffers are not zeroed | 1,069 (1,007-1,113) | | |
| A and B | | 1,081 (984-1,127) | 1,398 (1,374-1,611) |
| A to D | 1,073 (992-1,125) | | |

Three limits are close together, so removing one gains little:

- The disk read the same files at 1,700 MB/s in direct reads of 256 KiB, and at 1,330 to 1,430 MB/s in reads of 1 MiB. The follower reads 1.18 bytes for each byte of data, so at most 1,440 MB/s are possible.
- The sending goroutine is 74% busy: 54% of that is `writev`, and 33% the frame's checksum. It already references large batches instead of copying them.
- The client's receiving goroutine is 62% busy, with allocation, `read` and checksums.

B gains 4 to 7%, which is less than the two clusters differ. It suits only the local disk, because another member's reply holds 384 KiB, and the reassembler does not know which will answer.
A gains nothing by itself on this disk, and doubles the memory that a blocked reader holds. Together they gained 12% once, and 20% on tmpfs, so they are the first to try with a faster disk.
