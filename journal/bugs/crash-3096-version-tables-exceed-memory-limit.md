# Tables of key versions exceeded the memory limit

- **Found by:** An independent model tester.
- **Symptom:** With 6 million keys, the archive's checkpoint after an outage took a voter of 512 MiB to 770, and a rebuild of its state to 690.
- **Cause:** Neither flushed tables meanwhile. One extension of a checkpoint was bounded only by its request IDs and log bytes, and a replay beside the copy of a snapshot only at 512 MiB.
- **Fix:** An extension ends after 32 MiB of versions. Such a replay pauses at 32 MiB until the copy has ended.
- **Cost:** A checkpoint covers at most about 400,000 new keys of 64 bytes, so a load of new keys writes more checkpoints.
- **Tests:** The cases `checkpoint_of_versioned_keys_exceeds_memory_limit` and `state_rebuild_with_versioned_keys_exceeds_memory_limit`.
