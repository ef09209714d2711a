# Pacing history without a configured rate

## Problem

Catch-up and replay share links and disks with commits. Unpaced TCP fills the queue of the
narrowest link, and every acknowledgement and heartbeat waits in it. A configured rate is wrong
on every network but one.

## Design

History moves in request and reply pairs of about 256 KiB. Each member has two byte windows
(`feedplan.Pacer`), for what it sends and for what it receives. A window shrinks on either signal:

- **Queueing delay.** A small frame precedes each reply, so it waits behind the other replies.
  Its round trip, less the lowest seen for that peer, is the delay that other traffic meets. The
  target is 1.5 ms. This signal never takes the window below one reply.
- **Commit latency.** A batch's header has the leader's commit index, so the age of the oldest
  uncommitted batch is the difference of two of the leader's timestamps. Every member with a tail
  can compute it. It is compared with its value while history is idle or at its lowest rate. This
  signal covers disks and CPUs, and can slow transfers to a duty cycle of about one eighth.

## Measurements

All members in one process, in a network namespace whose loopback has
`tbf rate 2400mbit burst 128k latency 200ms` (300 MB/s), with stores in memory and 18 KB batches.
A UDP packet every millisecond measured the one-way delay. Ranges cover four runs of 5 s on a
machine that other work was loading, so they are rough. There was no commit traffic: the commit
latency signal has been tested only in virtual time.

| Traffic | MB/s | UDP p50, ms | UDP p99, ms | Read from the leader's store |
|---|---|---|---|---|
| One catch-up, urgent (unpaced) | 291-294 | 22.8-23.6 | 42-44 | 0 |
| One catch-up, paced | 272-285 | 1.0 | 3.2-3.8 | 0 |
| 30 followers replaying, paced | 259-285 | 1.2 | 4.3-6.0 | 0 |

With no cap, one `Tail` on a follower read through from four voters' memory at 3.6 GB/s
(`BenchmarkReplayThroughFollower`, one run; no disk and no client connection).

## Options rejected by reasoning, not measured

| Option | Why not |
|---|---|
| The whole reply's latency as the delay signal | It includes serialization: 256 KiB at 80 MB/s is 3.3 ms with an empty queue, so the window would collapse. |
| A window at the receiver only | Thirty receivers with one reply each put 2 MB in each of four sources' queues, 6.5 ms at 300 MB/s. |
| Commit latency as arrival time minus the batch's timestamp | The offset between two clocks makes a ratio to the baseline meaningless. |
| A baseline that always adapts | It absorbs the delay that history causes, a little more in each period. |
| A timeout that abandons a silent source | A short one never completes on a slow link. The next source is asked after 200 ms, and the first request stays open. |
| Ending catch-up at exactly a source's tip | At 2,000 batches/s every reply reports a newer tip. It ends after a pass shorter than 100 ms. |

## A wrong guess

The first version compared a reply with the checksums in memory only after the source had been
recorded as healthy. A test with a forked source under the same cluster ID showed that the same
source was then chosen on every retry. The comparison is now part of the attempt.

Such a fork needs a false attestation. It is detected when the source's tip or the reply's last
batch is in the receiver's memory, or when consecutive replies do not chain. A single page of old
history from a forked source is not detected; that would need the chain up to a confirmed tip.
