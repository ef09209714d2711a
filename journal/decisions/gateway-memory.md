# A small gateway's memory in an overload

## Problem

The case of [crash-2](../bugs/crash-2-unbounded-concurrent-reads.md) gives a gateway 128 MiB, 3,000 connections and 5,000 appends of 4 KiB a second, and stalls commits for 6 s.
On CPUs that other work shared, the gateway reached 295 MiB. It then used three CPUs, collected garbage 60 times a second, and stored half of the load for the remaining 45 s.

## Causes and changes

Each profile showed the next cause. The changes are cumulative, and each figure is one run of the case, or of a copy that takes the profiles.

| The heap profile showed | Change | Peak MiB | Recovers |
|---|---|---|---|
| | None | 295, 221 | No |
| 84 MB of reads. `refuseIfStale` serves one append of a read and refuses the rest, and that one kept the whole read. Recycled buffers also had up to twice the counted size. | An append of a late read is copied. Buffers have multiples of 512 bytes. | 190, 169 | No |
| 7 GB of garbage in 10 s. After a refusal, each frame was copied out of a new allocation, and then refused as stale. | Such a read stays in its scratch buffer, and only `RetainFrame` copies. | 156, 140 | No |
| 2.2 GB of garbage from appends that the forwarder refused | Their buffers are reused too. | 157, 157 | No |
| 50 MB of live heap, 30 MB of stacks and 10 MB of the runtime, under a limit of 100 MiB | The queue of appends shrinks by 16 KiB for each connection, once both would exceed half of the heap. | 120, 121, 119 | Yes |

**The wrong guess** was that less garbage would end the collapse. With the live heap at the limit, any allocation starts a collection, and each collection empties the pools.
The last change was not measured without the others.

## Options for the connections

| Option | Verdict |
|---|---|
| A queue of 8 MiB on every gateway of 128 MiB | The case passes with 122 MiB, in one run. A gateway with few connections would hold 0.4 s of 20,000 appends a second instead of one. |
| Refuse connections beyond a budget | Not built. Idle connections cost half as much, and after a zone's failure every connection must be accepted. |
| Shorten the queue by the connections that exist | Chosen. A gateway of 1 GiB keeps its whole queue up to 20,000 connections. |

## What remains

The queue cannot shrink below 8 MiB, so more connections, or a gateway with a fraction of a CPU, can still exceed the limit.
