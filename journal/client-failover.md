# How the client decides to leave a server

These choices come from reasoning, and each has a test.

## Silence

| Option | Problem |
|---|---|
| Wait for the attempt's timeout | A paused gateway costs 5 s, and a long poll far more. |
| A ping with a fixed timeout | The ping queues behind data. Derived: a 4 MiB append never succeeds below 17 Mbit/s with a 2 s timeout. |
| Count any acknowledged byte as progress | A paused server's kernel keeps acknowledging a steady producer until its buffer is full. |
| Count received bytes, and acknowledged bytes up to the ping | Chosen. |

A ping's reply also proves that all earlier requests have arrived, so their timeouts start there. That detects a server
that answers pings and nothing else, without penalizing a slow upload.

## Outcomes at the deadline

Retrying until the deadline would often interrupt the last attempt, and turn a series of refusals into `unknown`. The
server is asked to answer 250 ms before the deadline, and no retry starts in the last 150 ms.

## Followers

The first version only ranked followers last for appends. Once every gateway had failed, they ranked first, and a follower's
`invalid_request` ended the append permanently. For appends they are now only a source of addresses.

## History

The cluster ID misses a cluster whose disks were all restored from old images. Checking that each page follows the
previous one fails for random reads, and where batches without events lie between pages. So each new read connection
fetches the highest batch that the client has seen, and compares its chained checksum. That costs one round trip a connection.
