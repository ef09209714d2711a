# Kafka producers on request IDs

A gateway that has never seen a producer must name its batch, and the batch before it, from the batch alone. The ID therefore has
the last sequence: the predecessor's is the first sequence minus one. The cost is that a retry with other batch boundaries is a new
append. The retries of franz-go, sarama, librdkafka and kafkajs keep their boundaries in a test that loses two acknowledgements.

## Wrap-around

Sequences wrap at 2^31, which one producer at 70,000 events/s reaches in 8.5 hours. Request IDs never expire, so the ID needs the
unwrapped sequence. The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Probe the index for the predecessor in each possible wrap | Up to 1,000 lookups for each year of log. With one-record batches and a predecessor still in flight, it finds the previous wrap. |
| Force a new epoch before the wrap | It needs a sequence error, after which most clients stop. |
| A producer table in the sequencer | A second deduplication path, on the native path's critical goroutine. |
| A floor in the replicated state, written every 2^29 records and at each new epoch | Chosen. Most producers never write. A gateway reads it for a connection's first batch, for a retry, and after 2 s without a batch. |

The same entry fences old epochs, so batches that waited in a paused gateway are not stored after the producer has moved on.
A batch that has passed that check is [fenced by the leader](../bugs/audit-of-kafka-identity-and-draining.md#wrong-1340-a-batch-of-an-old-epoch-followed-the-new-one).
A gateway that stays paused for over 2^30 records of one producer needs [two more rules](../bugs/kafka-paused-gateway-unwraps-too-high.md).

## What `after` alone does not cover

- A client that gives a stored batch up may reuse its sequences. The conflicting batch is refused, but its successor finds the old
  ID. Each run of batches on a connection is therefore also a chain, which a conflict ends.
- The leader holds the successors of a batch that the gateway refused until their deadline, and clients retry only once all batches
  are answered. The gateway answers those successors itself, which the chain makes safe.
- kafkajs stamps records each time that it encodes a request, so its retries conflict. Leaving producer times out of the content
  hash would need a parse of every payload. Instead, only a conflict reads the stored events and compares them without times.

## Wrong guess: 10,000 events an append are enough

Clients bound batches in bytes only. franz-go's defaults put up to 50,000 small records in one, and treat `MESSAGE_TOO_LARGE` as
final. Splitting a batch would break its consecutive offsets, so appends under the reserved prefix may have 131,072 events, which
is more than fit in a batch of 1 MiB.
