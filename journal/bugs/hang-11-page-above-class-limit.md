# hang-11: A page above half of the budget waited for ever

- **Found by:** An independent model tester.
- **Symptom:** On a gateway of 128 MiB, default kcat got nothing, and one replay of small events blocked every other reader.
- **Cause:** A class of reads may use half of the budget. A larger charge was never granted, and stayed at the head of its queue.
- **Fix:** Such a page is halved until it fits. The charge of a single batch that is still too large, or of an API's copy, is capped at the limit, so its reader is alone in its class.
- **Cost:** That reader can exceed the budget by the rest of one batch's charge, and delays its class until its client has taken the page or is evicted.
- **Tests:** `kafka_consumer_stalls_on_small_gateway`, `tail_of_small_events_never_advances_and_blocks_other_tails`, `TestPagesAboveTheLimitOfTheirClassAreServed`.
