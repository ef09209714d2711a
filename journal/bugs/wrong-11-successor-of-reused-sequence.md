# A Kafka batch was stored after its rejected predecessor

**Found by** an independent model tester, with a producer that gives up a stored batch and reuses its sequences. That batch got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and its successor was stored on a new connection.

**Cause.** The successor's `after` named the request ID of the abandoned batch, which is in the log. Only the first connection knew of the rejection.

**Fix.** A gateway writes the rejected batch's end to the producer's entry before it answers, and gives a retriable error if it cannot. Every gateway already reads that entry for a connection's first batch,
and now refuses a batch that starts at that end. A new epoch or a batch at an earlier sequence clears the field, because kafkajs may still retry the stored batch and then continue behind it.

**Cost.** One state write for each such rejection. The field needs version 2 of the entry, so the fix starts at feature level 3. A successor that reaches another connection before the rejection, or that continues
a connection's batches within 2 s, is not checked against the entry.

**Tests.** `TestSuccessorOfAReusedSequenceIsRefusedOnEveryGateway`, `TestExtendedProducerEntryNeedsFeatureLevel3`, and the case `batch_is_stored_after_rejected_predecessor`.
