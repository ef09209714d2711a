# A duplicate stays in its sender's frame

## Problem

The leader stores a relay's zstd frame only if the batch has all of its appends. Compression still took 13 to 16% of its time at the tenfold load, although relays kept the request IDs that they had sent before out of their frames.

## What we got wrong

[blocks.md](blocks.md) states that the generator's resends take the same relay. They take a random producer, and so usually another relay, as a real retry after a failed connection does.
We trusted the statement, blamed the filters' false positives and the batches' ends, removed those two causes, and made the frames four times as large. The benchmark improved by a quarter with known repeats.
On separate machines the leader stored no more than before. Counters showed why, at 500,000 a second from 28 gateways:

| Each second | Count |
|---|---|
| Frames that were kept; that were compressed again | 5,250; 2,780 |
| Appends in those | 300,000; 204,000 |
| Lookups for appends in frames; of those, duplicates | 2,000; 1,600 |

The other duplicates were younger than the index. At 700,000 offered, blocks were larger, and 60% of all appends were compressed again. That was 23% of the leader's time at 500,000.

## Options

| Option | Result |
|---|---|
| Small frames, as before | One in five frames of 24 has a duplicate. They also take 15% more bytes, and longer to decode. |
| Choose the relay by the request ID | Each gateway needs every relay, and a chain loses its order. Not built. |
| Ask the leader about the IDs first | A further round trip. Not built. |
| Cut the append out of the frame | Later matches refer to its bytes, so the sequences need an encoder of our own. Not built. |
| **Keep its bytes, and let readers skip them** | Below |

blocks.md rejects a skip list, because released clients would return the skipped appends. They do ignore whatever follows the topic runs of a payload, and every directory entry without events.
The duplicate therefore becomes padding at the end of the previous payload, and an entry without events tells newer readers its length. The decoder of `781a785` read a batch of 580 events with 9,664 bytes of padding exactly as its uncompressed form.

Only a duplicate with the original's digest may stay. Those bytes are in the log anyway, and only a reader of the whole log gets stored batches. An append that is refused, or conflicts, still makes the leader compress the frame again.
Two planted bugs cover that. The sender's table of recent IDs is deleted.

## Gain and cost

`BenchmarkBlocks/relayed-128`, with 1% duplicates that the sender does not know, in CPU µs for an append. [leader-cpu.md](leader-cpu.md) has the other steps.

| Frames | Runs |
|---|---|
| Of 24 events | 4.4, 3.9 |
| Of 128 | 5.8, 4.6 |
| Of 128, with padding | 3.4, 3.5, 3.3 |

- The log keeps the duplicates' compressed bytes and 11 bytes for each: about 0.8% at 1% duplicates, and at most an eighth of a frame.
- Events without a topic have no runs, so nothing can pad them. They keep frames of 24, and lose the table's help for retries through the same relay.
- A trim that ends between an original and its duplicate leaves those bytes on disk until the next trim. No interface returns them as an event.
