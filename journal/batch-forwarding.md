# Should voters forward the leader's batches?

## Problem

The leader sends four copies of every batch, so its outgoing link fills first: at 54,000 random or 160,000 JSON appends a second on 1 Gbit/s.

## The alternative

The commit "Let voters forward half of the leader's copies" has it, with simulator scripts. The leader pairs voters that are due the same
message, and sends it to one, which passes it on unchanged. Replies go straight to the leader, so the forwarding voter is only part of the network
and no safety rule changes. The leader and one pair are a majority, so one stalled forwarding voter stops no commit. A voter that misses a batch
gets its own copies for a second.

## Measurements

Five 8-core voters on separate virtual machines, each capped at 1 Gbit/s, on a tunnelled network. Four more machines each ran one gateway and
`quorlog bench --member-host HOST --producers 16 --duration 8s` at a quarter of the rate. p99 is the worst of the four, one figure a run. Every run verified.

| Load | Leader sends all: MB/s out; p99 ms | Forwarding: MB/s out; p99 ms |
|---|---|---|
| 70,000/s JSON | 54; 37.7, 21.4, 20.6 | 28; 29.0, 19.7, 21.1 |
| The same, one (forwarding) voter paused for 900 ms | 23.9, longest gap 23 ms | 24.2, longest gap 21 ms |
| The same, killed | 22.9, longest gap 27 ms | 19.6, longest gap 24 ms |
| 180,000/s JSON | 125; 300 | 80; 180 |
| 70,000/s that do not compress | 125; 5,592 (JSON with `--compression none`) | 117, 125, 83; 7,173, 6,126, 31.5 |
| The same, paused; killed | | 3,408; 6,167, both congested before the fault |

## Why it failed where it was needed

Two copies of incompressible peak load fit the link, and four do not. Any delay makes the leader fall back to direct copies. Those fill the link,
the voters drift apart, no two are due the same message, and the pairs never form again.

The first guess was that the leader's loss probe overtook slow forwarded batches. Probing only a voter that has made no progress while its forwarding
voter has was not enough: p99 was 72, 5,462 and 741 ms, and 2,397 and 840 ms with a pause and a kill. The table predates that change, and the commit includes it.

## Choice

The leader sends every copy. With compression, forwarding gains nothing measurable at peak load. Where the link is too small for four copies, it works only until
the first disturbance, so it is no basis for sizing a cluster, and it is not kept as a switch. A design that never exceeds two copies, with forwarding voters that keep their own
progress for their receivers, might be stable. It was not built. Incompressible events above 50,000/s need a faster link.
