# Sizing a member from its memory limit

## The problem

Every size was a constant for a machine of 4 GB. An idle voter had 794 MiB resident. While the disks of three voters stalled for 6 s at peak rate,
the leader reached 1,364 MiB, so a container of 1 GiB would have killed it just when the cluster needed it.

## Options

| Option | Result |
|---|---|
| Document `GOMEMLIMIT` and the flags | Not built. The collector cannot free a full queue, most queues had no flag, and the index is outside the heap. |
| Scale every size by limit / 4 GiB | Not built. A voter with 1 GiB would hold 32 MiB of appends, and a pause of 900 ms at peak load queues about 57. |
| Shrink the queues while memory is short | Not built. It would be one more feedback loop, and would react after the memory is taken. |
| A share of the limit for each use, between a minimum and the former constant | Chosen. It is one table in `sizing`, and a test adds up the worst case for every limit. |

The collector's limit is what remains after an eighth for the kernel and after the index. The runtime counts the ballast although it is not resident, so
the ballast is added to that limit. The ballast is a third of the heap, and twice that is prefaulted. `automemlimit` reads cgroups of both versions.
Go already derives its thread count from a CPU quota, and the decoders and TLS handshakes follow that count. Decoders are now also bounded by memory.

## Measurements

Peak resident MiB (`VmHWM`), one run each, on a shared and overloaded 32-core machine. Five voters had two CPUs each, and took 70,000 incompressible
appends a second on 64 connections for 10 s in each row. No append failed, and every log was verified.
The limit was given with `--memory-limit`, so the kernel did not enforce it, and socket buffers and the page cache are not counted.

| Fault | Before: leader, others | Limit of 1 GiB | Limit of 512 MiB, behind two gateways |
|---|---|---|---|
| Idle | 795, 794 | 453, 453 | 239, 239 |
| None | 826, 818 | 483, 477 | 299, 263 |
| The leader pauses for 900 ms | 843, 833 | 573, 491 | 337, 276 |
| One other voter's disk stalls for 7 s | 844, 836 | 486, 509 | |
| The leader's disk stalls for 7 s | | 510, 478 | |
| Three disks stall for 6 s | 1,364, 841 | 704, 510 | 366, 277 |
| A voter catches up on 1.4 million events | | 582, 505 | |

The pause caused 624 refusals before, and 424 and 824 with 1 GiB. The index was nearly empty in those runs. With 150 million request IDs, which fill it,
a voter with 1 GiB peaked at 653 MiB through a pause at 5,000 appends a second. A full index during the stall of three disks was not run; the sum is about 910 MiB.

A follower with a limit of 256 MiB peaked at 134 MiB with one live reader, and at 236 MiB with 200 HTTP replays that never read.
A gateway with 128 MiB and the remedy below peaked at 113 MiB with those replays. Their socket buffers would come on top of that in a container.

## A wrong guess: a queue's limit bounds its memory

A gateway with a limit of 128 MiB reached 153 and 164 MiB while the disks stalled. Its queue held 21 MiB, but the heap profile showed 87 MiB of received bytes.
The frames of one read share an allocation of up to 256 KiB. A full queue admits a few appends of each read, and each kept all its refused neighbours alive.

| Remedy | Cost |
|---|---|
| Copy every frame | A second allocation and copy of every append, also without overload |
| Copy in each queue once it is half full | On the leader that is the sequencing goroutine, which must touch no payload |
| Copy the next 4 MiB of a connection's frames after a refusal | Chosen. One atomic load for each frame otherwise. |

The profile then showed 15 MiB of received bytes. The program's own code, 20 MiB, also exceeded an eighth of that limit, so the reserve is at least 28 MiB.
With both changes the gateways peaked at 105 MiB.
