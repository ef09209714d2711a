# crash-3095: Kafka metadata took a gateway of 128 MiB to 343 MiB

An independent model tester found it with 40 clients that each listed 256,000 partitions.

A response was reserved only after it was encoded, so all 40 existed at once, each in a buffer that had grown by doubling.
A Metadata response now gets an upper bound from its fields. The connection waits up to the default timeout for that much memory, and then encodes into a pooled buffer of that size.
The size of every other response is bounded by its request, by a page, or by the replicated state's quotas.

Tests: `metadata_of_many_partitions_exceeds_memory_limit`, `TestBoundOfAMetadataResponseCoversEveryVersion`.
