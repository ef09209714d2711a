# Overlap lookups made a large kafkajs send fail and repeat

- **Found by:** An independent model tester.
- **Symptom:** With no fault, a first `send` of 132,000 keyless records stored about 30,000 of them twice, and the producer then failed. No release has this bug.
- **Cause:** [`checkOverlap`](wrong-10-overlapping-kafka-batches.md) made one lookup for each record, one partition after the other. The later partitions missed the request's deadline, and kafkajs partitioned its retry anew.
- **Fix:** A request has 16 rounds of 64 lookups, which its batches share. The budget is a count, because one of time would end the check during the outages that cause overlaps. A later deadline would only move the failure to the client's timeout.
- **Cost:** An overlap beyond the budget is [left to the leader](wrong-61-wrong-62-leader-refuses-overlaps.md). The rounds take 16 round trips to the leader, so a gateway that is 300 ms away can still miss the deadline.
- **Tests:** `TestOverlapLookupsOfARequestAreBounded`, and the bug's case.
