# Large Kafka requests are scanned, and charged for their entries

Fixes hang-705 and hang-706, and reports loss-51.

## Problem

A Java consumer of 170 topics got nothing, because its Fetch exceeded 64 KiB. A producer of 400 topics never resumed after a restart, because its backlog exceeded 4,096 entries in one Produce.
Both closed the connection with only a debug line, and the clients repeated the same request for ever.

The 64 KiB had a reason: kmsg allocates an array when it reads the length, so a request can cost 100 times its size.

| Option | Verdict |
|---|---|
| Charge 100 times the size | A Fetch of 12,000 partitions has 400 KB, and would need 40 MB. The smallest gateway has 32. |
| Decode one large request at a time, without a charge | One request of 4 MiB could still allocate 400 MiB. |
| Own decoders | They would duplicate kmsg for 13 requests in all their versions. |
| Scan the request by a table of its layout, and charge 512 bytes for each entry that it has | Chosen. The table has about 30 lines, and a test compares it with kmsg in every advertised version. |

Requests of up to 64 KiB are not scanned, so ordinary clients pay nothing. One request may take half of the memory for clients, and the same rule replaces the limit on a Produce.

Three more limits would have stalled such clients:

- A connection forgot all its streams above 4,096 partitions, and with them that it had redirected the consumer. It now keeps 16,384, and is charged for more.
- A Produce in parts counted the results of finished parts against the next. With enough partitions, each batch became a part with its own commit.
- A member looked up each unknown topic with its own call to the leader. From the eighth it now loads the list.
  It also created them one after another, which took a librdkafka producer 58 s for 1,000 topics on a loaded machine. With 64 at a time it took 20 s.

Java 3.6 then created 1,000 topics in 4 s, produced to all 12,000 partitions in 2 s, read them in 3 s and committed them in 2 s, through gateways of 256 MiB.
A librdkafka group took 18 to over 40 s, in bursts. The first guess was the gateway, but that used 2 s of CPU and answered each request at once.
The client's broker threads used 30 s. The second guess was the number of offset resets, but with 1,000 instead of 12,000 it still sent the first ListOffsets after 21 s,
while its Fetches on that connection were served. With stated offsets it takes 3 s, so the case states them.

## Refusals

Every error code and every close by the member is counted, and logged once in 10 s for each API and error. A line for each would let one client fill the log.
Retriable errors and the steps of a rebalance have the level INFO.

With `acks=0`, a client reports success before the gateway has read the record, and its own kernel can discard it. No response can correct that, and refusing `acks=0` would lose every record silently.
The gateway does see that such a connection did not end with an orderly close between two requests. It counts that, and its status names the client. In the case, 3 uploads lost lines and 3 were counted.
The count can be too high, because a client that resets an idle connection has lost nothing.
