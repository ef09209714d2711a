# promise-3221: Compressing Kafka producers exceeded a byte quota

An independent model tester found it.

**How it showed.** 80 librdkafka producers with zstd stored three times their token's `--max-bytes-rate` in 11 s.

**Cause.** A request acquired only its compressed size. The rest was charged afterwards, and delayed only its own connection, so each connection stored one request nearly free.

**Fix.** The gateway measures the decompressed records before the wait. That costs a second decompression, only for tokens with a byte quota.

**Test.** `compressed_batches_exceed_byte_quota`.
