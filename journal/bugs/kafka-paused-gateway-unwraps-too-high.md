# A paused gateway unwrapped a Kafka sequence too high

**Found by** a model that read the code. It was reproduced in a test, and not on real processes, where it takes 2^30 records of one producer and partition.

**Cause.** After a pause, a gateway unwrapped the batches in its sockets by the producer's current floor. An old batch thus got a request ID of a later wrap, and was stored again if a batch ended just before it there.

**Fix.** A run keeps its own unwrapped sequence. A run's first batch has none, so a connection also closes if it reads a request over 10 minutes after the previous one. That is its idle timeout,
which data in the socket could overtake after a pause. A run's first batch can still unwrap too high if its producer sends 2^30 records to the partition within those 10 minutes, or if the pause stops the monotonic clock.

**Cost.** None.

**Test.** `TestPausedGatewayDoesNotStoreABatchUnderALaterWrap`.
