# Thousands of connections each held a read

- **Found by:** An independent model tester.
- **Symptom:** In a stall of 6 s, a gateway of 128 MiB with 3,000 connections reached 212 MiB and did not recover. A leader of 512 MiB with 9,000 reached 547 MiB.
- **Cause:** A heap profile of the gateway had 59 MB of scratch buffers and 28 MB of reads. Near the memory limit, each connection's goroutine waited for the garbage collector or a mutex while it held both. That raised the heap, and so prolonged the waits.
- **Fix:** At most 32 native client connections hold a read whose appends are not yet submitted. The others' bytes wait in the kernel. A connection releases its slot before it waits for its client, for authorization or for a query.
  The probe of CPU saturation passes through the same slots, so that their queue still starts refusals. The peaks were then 112 and 340 MiB.
- **Cost:** Two channel operations for each read. The effect on throughput is not measured. HTTP and Kafka connections take no slots.
- **What remains:** The bug stays open for the gateway. With 0.2 CPUs it still reached 151 MiB, against 205 MiB without the fix in a simultaneous run. Its clients had then opened about 1,800 further connections,
  probably to compare servers. A connection's goroutine stack was charged to no budget. Both cases also need about 8 idle CPUs to carry their load.
  The leader's `applyBackpressure` sleeps while it holds a slot. That is kept, from reading alone: releasing the slot would let every connection hold a read again.
- **Later:** [Three more causes](../decisions/gateway-memory.md) are fixed.
- **Tests:** `TestConnectionsAreNotReadWhileAllSlotsAreTaken`, and the cases `small_gateway_never_recovers_from_stall` and `leader_exceeds_memory_limit_in_stall`.
