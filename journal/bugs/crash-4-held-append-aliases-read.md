# Held appends kept their whole socket reads in memory

- **Found by:** An independent model tester.
- **Symptom:** Appends of 200 bytes that waited 4 s for their predecessors took a gateway with a limit of 128 MiB to 223 MiB.
- **Cause:** A payload aliased its read of up to 256 KiB, and the queues counted only the payload.
- **Fix:** A member copies the payload of an append that has a predecessor when it receives or forwards it, before another goroutine can use it. The leader copies any append that it starts to hold. A gateway still does not copy an independent append that waits for a lookup in the archive.
- **Cost:** One more copy of each dependent append below 256 KiB, which includes the pipelined appends of a `Producer`. Its effect on throughput is not measured.
- **Tests:** `TestHeldAppendDoesNotAliasItsRead`, and the case `held_appends_exceed_the_memory_limit`.
