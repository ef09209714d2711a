# Soak

Memory, goroutines and descriptors must stay flat through an hour of random faults. `random` cannot run that long,
because it keeps its whole record and its disks in memory.

## Bounding the checker

A light recorded load beside `quorlog bench` processes still records 32 bytes for each foreign event, and replays the whole log at the end.
`soak` instead replaces its clients and its record every round. All rules then apply to all appends, and the new connections are the churn.
The cost is that a loss after a round's check is detected only through that round's last event.

## Measuring growth

Three guesses were wrong, each in ten-minute runs on 8 cores.

- **The heap metric after a forced collection is the live heap.** The request that forces the collection also encodes a profile,
  and that garbage grows with the number of distinct stacks. A follower seemed to gain 0.5 MB a minute, while its profiles showed no growth.
  `HeapAlloc` in the text profile is read before the encoding.
- **Faults only raise a sample, so minima suffice.** A voter that installs a checkpoint empties its 64 MiB tail, which read as 60 MB of growth.
  Medians alone fail too: a gateway has a 4 MB tail only while it has readers. Growth is therefore the lesser rise of the two.
- **A member with no clients has a fixed number of descriptors.** Members keep up to 32 idle history connections to each source for 10 s,
  so a voter's samples range from 65 to 318. A run needs enough rounds for each quarter to have an idle sample.

A build that leaked a goroutine, a descriptor and 256 KiB in each `GET /v1/replicas` missed 9 of the 12 targets in four minutes.
The figure misses a leak that starts in the last quarter, and up to 64 MiB on a voter whose tail is emptied in that quarter.

## Leaks

| Found by | Growth | Fix |
|---|---|---|
| Soak | Voters held up to 88 MiB of batches beside a 64 MiB tail limit. The replica's reused effect slices kept those of its largest step. | Clear the slices; 69 to 80 MiB afterwards |
| Reading | Idle history connections to a departed source stayed open while any history read continued | A timer for each connection |
| Reading | One backoff, certificate expiry and receipt key for every member name ever seen | Remove each after the member leaves |

These still grow, by design: the IDs of revoked tokens (8 bytes each), the archive's catalog, and the list of segments when there is no archive.
The forwarder's and the leader's queues keep the capacity of their longest backlog, which reached 25 MB on a voter at 20,000 appends a second.

## An hour on 18 machines

The [independent audit](audit.md)'s clients sent about 71,600 appends a second to 635 members, with TLS and an S3 archive, and a random fault began about every 18 s.
The voters' disks of 8.4 GB allow little more: the request ID index reached 5 GB. That entry lists the builds and faults, and a stall of 220 s from minute 52.

The faults never killed one voter, nor one host with 4 followers and 75 gateways, but did pause and partition them. These ran `409fb69`. The load replaced two connections a second on each host.
We sampled every member each 15 s. Faults add peaks whereas a leak raises the minimum, so each figure is a member's lower quartile over ten minutes, and then the median of the role.

| Role | Resource | Minutes 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Highest sample of any member |
|---|---|---|---|---|---|---|---|---|
| Voter | Resident MiB | 888 | 948 | 949 | 947 | 997 | 1,076 | 1,672 |
| | Heap goal, MiB | 1,033 | 1,036 | 1,038 | 1,050 | 1,080 | 1,041 | 1,554 |
| | Goroutines | 1,087 | 1,096 | 1,095 | 1,094 | 1,103 | 1,095 | 1,770 |
| | File descriptors | 727 | 740 | 735 | 740 | 739 | 735 | 1,282 |
| | Threads | 43 | 47 | 87 | 159 | 159 | 159 | 267 |
| Follower | Resident MiB | 617 | 649 | 653 | 650 | 650 | 569 | 871 |
| | Goroutines | 52 | 58 | 57 | 58 | 57 | 52 | 165 |
| | File descriptors | 42 | 47 | 48 | 48 | 46 | 42 | 242 |
| Gateway | Resident MiB | 28 | 31 | 32 | 32 | 32 | 33 | 78 |
| | Goroutines | 49 | 47 | 50 | 48 | 48 | 49 | 255 |
| | File descriptors | 42 | 40 | 42 | 41 | 41 | 40 | 234 |

Goroutines and descriptors stayed flat. After the load the median gateway had 35 and 23, against 36 and 28 before it. Resident memory was not flat:

- **The voter gained 13% after minute 40.** Its heap profile fell from 583 MB in minute 7 to 520 MB in minute 60, although its bounded cache of archive indexes added 11 MB.
  It spent the last 8 minutes copying checkpoints instead of replicating. We did not attribute the rise. Go never ends a thread, so that row is a maximum.
- **Gateways gained 2 MiB after minute 10,** mostly in steps at outages. Of their 33 MiB, 19 are shared pages of the executable. Two gateways that profiled every 4 KiB had heaps of
  2.8 and 2.5 MiB in minute 7, 3.5 and 3.1 in minute 33, and 3.2 and 3.3 in minute 60. The largest steady growth was 0.3 MiB in gossip's replay filter, which has a bounded number of entries, one for each process.
