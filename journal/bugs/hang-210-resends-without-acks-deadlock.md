# Resends with `acks=0` deadlocked a small gateway

- **Found by:** A model that read the code of hang-101's fix, and another that reproduced it.
- **Symptom:** librdkafka sent 60 MB of records with request IDs again, compressed and with `acks=0`, to a gateway of 128 MiB. The new record behind them was not stored within 45 s.
- **Cause:** The connection's pipelined batches filled the memory for clients, and were pinned. The first waited for `compareResends`, whose read waited for that memory without a timeout.
- **Fix:** Those reads have a budget of their own, whose holders wait for no client and for no other memory.
- **Cost:** Up to a quarter of the memory for clients in addition, which is 8 MiB on the smallest gateway. Comparisons share no decompression with consumers.
- **Tests:** `TestResendIsComparedWhilePinnedRequestsFillTheMemory` and the case `kafka_resends_without_acks_deadlock_gateway`.
