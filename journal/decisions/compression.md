# Compression

## Problem

Four copies of peak load are 160 MB/s, more than a 1 Gbit/s link. A year of events is 48 TB.

## Codecs

`go test ./internal/tools/loadgen -run '^$' -bench Codec -cpu 1`, one run on an idle 8-core virtual machine. The events are the standard JSON mix of 522 bytes.
Sizes include the header and 48 bytes of directory for each append. Each cell has stored bytes an append; encoding in µs an append; reading in MB/s of events.

| Appends in a batch | none | s2 | zstd, fastest level |
|---|---|---|---|
| 1 | 649; 0.5; 1,234 | 522; 1.0; 702 | 484; 3.5; 278 |
| 4 | 589; 0.3; 2,357 | 345; 1.4; 691 | 270; 5.0; 206 |
| 32, as at peak load | 571; 0.2; 3,982 | 264; 1.1; 764 | 190; 2.9; 481 |
| 512 | 569; 0.3; 2,888 | 236; 1.3; 860 | 172; 2.6; 670 |

At 70,000/s on separate machines capped at 1 Gbit/s, set up as in `batch-forwarding.md`:

| Codec | Leader's MB/s out | Leader's cores | p99 ms, each run |
|---|---|---|---|
| none | 125, the cap | | Not held |
| s2 | 72 | 1.5 | 28.6, 29.0, 19.9 |
| zstd | 54 | 1.7 to 1.9 | 37.7 (the first on fresh machines), 21.4, 20.6 |

zstd is the default. It stores 28% less than s2 for 0.2 core at peak load. Neither codec reads 1 GB/s on one core, so readers decompress a page's batches in parallel
either way. `--compression` selects the others.

## At the leader, or at the relay

A relay could compress what it forwards. The leader cannot take a duplicate out of such a block, so each append's ID and content hash travel beside it, and a
stored bitmap hides the duplicates. The commit "Prototype compression at the relay" does that in one process, without sockets, with the real sequencer and 1% resends,
and verifies what it reads back. Its sizes omit the batch header, and its reads include that verification.

| Appends in a relay's block | Stored bytes | Relay µs | Leader µs, with sequencing | Reading MB/s |
|---|---|---|---|---|
| 1, as at a gateway | 373 | 10.7 | 2.7 | 115 |
| 4 | 253 | 8.6 | 1.8 | 175 |
| 16 | 202 | 6.2 | 1.2 | 261 |
| 140 | 179 | 5.0 | 0.8 | 375 |

The leader compresses. It sees all the traffic, so for the same wait its blocks are larger by the number of relays, and the stored bytes are what it must send four
times. It also covers appends that pass no relay, which is all of them outside peaks. The relay would save the leader 0.2 core and half of its incoming bytes; that
link becomes the limit only at 208,000/s, after the outgoing one.

## Details

- Only payloads are compressed. Voters index request IDs and followers pass batches on without decompressing anything.
- Batches are encoded on their own goroutines and chained in order. Only five header fields depend on the predecessor.
- A sample of 512 bytes decides whether to try. Its Shannon entropy took 6 µs a batch; counting its distinct byte values makes random events cost about the same with zstd as
  with none. Events that repeat the same random bytes are missed.
- A block states its uncompressed length, which is checked against 5 MiB before anything is allocated. Pages are bounded by uncompressed size too.
- A quiet cluster has batches of one to four appends, which shrink by only 25 to 55%. A dictionary would help, but a batch could then not be read by itself.
