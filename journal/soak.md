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
