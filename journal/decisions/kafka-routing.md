# Which member a Kafka client uses

Kafka has one leader for a partition, and a cluster here has 600 gateways. If each gateway named itself, all clients with the same
bootstrap list would share a few gateways, and the leader would change with each metadata refresh. Rendezvous hashing of the client's
address and ID gives every member the same answer. In a test with 3,000 clients, no gateway of 600 gets over 20, and no follower of 30 over 150.

## Followers

A gateway answers a fetch with a preferred read replica. Getting clients off a failed one took three attempts.

| Design | Result |
|---|---|
| Each follower has its own node ID | `kafka-follower-fails` failed: no progress in 60 s. franz-go keeps a preferred replica for 30 minutes unless the leader changes. |
| Node ID 1 is "this client's follower", and metadata changes its address | All four clients move. Kept. |
| When no follower is left: new node IDs for all gateways, and for kafkajs its gateway also under ID 1 | **Lost data.** kafkajs stores one node ID on its bootstrap broker. With a second ID for that address it sent an empty Produce and reported success. The commit "Give each gateway a single Kafka node ID" removes it. |
| When no follower is left: the client's second gateway leads, and kafkajs is shown a dead follower | franz-go sees a new leader. kafkajs exhausts its retries and restarts its consumer. Kept. A single gateway does not redirect. |

franz-go and sarama needed more; see [hang-212](../bugs/hang-212-follower-with-blocked-kafka-port.md).

## Groups

| Coordinator | Verdict (reasoned) |
|---|---|
| The Raft leader | Every election would rebalance every group, and voters would need a port for clients. |
| A hash over all gateways | Clients accept only a coordinator that their metadata lists, so metadata would list all 600. |
| A hash over three gateways, with a claim in the replicated state | Chosen. The claim decides when views of gossip differ, and each commit is conditional on its version. |

Consumers were at first only in the coordinator's memory. [kafka-replicated-groups](kafka-replicated-groups.md) says why that changed.

## Without the client's address

The hash first included the client's IP address. With one proxy for each member, as behind Kubernetes NodePort services, each member saw another address and named other brokers.
An independent model tester measured stalls of up to 25 s in librdkafka consumers that loaded metadata every 3 s.

| Key | Verdict |
|---|---|
| The address, unless `--kafka-advertise` suggests a proxy | Rejected (reasoned). A NAT pool on the client's side shows in no flag. |
| The address only for the libraries' default IDs | Rejected (reasoned). Those clients would still stall, and they are the majority. |
| The client ID, topic and partition, with a leader for each partition | Rejected (reasoned). Each producer would connect to up to 12 gateways for each topic, and metadata would grow with the topics. |
| The client ID and the token's name | Chosen. The longest wait in the same case is 0.5 s. |

A Metadata request carries nothing else that is equal on all of a client's connections. So no key both agrees behind every NAT and spreads clients that have one ID and one token name.
At first those shared a gateway, with a warning and a flag that restored the old key. An audit found all 48 of 48 hosts with a default ID on one of 6 gateways (hang-831),
so the rise to level 4 would have moved a whole fleet there.

| Fleets with one ID | Verdict |
|---|---|
| The address as the default, and a flag for NAT | Rejected (reasoned). Every client behind such a NAT would stall again. |
| Each member adds the address once it has seen many hosts | Rejected (reasoned). A gateway that serves few of them would send those back. |
| A mark in the replicated state | Rejected (reasoned). It needs a quota, and a read from the leader for each ID. |
| The gateway that the ID selects counts its hosts, and states the key as shared | Chosen. Members already check that gateway every 2 s before they name it, so it costs no request. The busiest gateway had 12 of the 48 hosts. |

A gateway that restarts has forgotten its keys, and gets the clients that load metadata until it has seen 8 hosts again and the others have checked it.
A fleet with one ID behind a NAT that shows that gateway 8 addresses is routed as by v0.3.0. The flag is removed.

That gateway first counted every address that it had ever seen, so one client behind a NAT pool became a fleet (hang-1002). A member cannot tell that client from short-lived clients on many hosts,
which the case of hang-831 has. A higher threshold or an expiry would only move the failure to larger pools or faster reconnections (reasoned).
Now only open connections count. Four libraries' default IDs at first kept the old rule, because the case of hang-831 closed each connection at once. That was the same trace as one client behind a pool,
so no rule could pass both, and the case was wrong: real clients stay connected to their leader, and clients that do not are no load. Its hosts now stay connected.
The threshold rose from 8 to 16, because a process with a producer, a consumer and an admin client can have 8 connections to one gateway.
A fleet with one ID behind a NAT pool remains routed by address. Its requests equal those of a fleet without a NAT.

The key changes with the feature level, because old and new members would otherwise disagree throughout an upgrade.

## Restores

Leader epochs are Kafka's way to report truncation, but only franz-go was seen to use them at these protocol versions, and they do
not cover a consumer that restarts from a stored offset. The guard for HTTP readers therefore applies too, with the cluster ID in `client.id`.

## A member that dies during a client's set-up

A soak failed after 16 minutes: franz-go failed a producer's first record with "broker closed the connection immediately after a dial". A follower had been
killed just as that round's clients connected. Its kernel closes in order once all bytes are read, and franz-go takes an end of stream before the first response
for a wrong TLS or SASL setting. It retries after a reset. Kafka connections now have `SO_LINGER` 0 until the member closes them itself.

## Dead gateways in the metadata

Three seconds after 270 of 300 gateways were killed, gossip still listed most as alive. In 2 of 7 runs, 5 and 10 of 20 new Kafka clients then failed.
A member already asks each broker for its voters before it names that broker. It now also omits a gateway that refuses that connection, and no client failed in five runs.
Five runs are weak evidence at that failure rate, and a gateway that is silent instead of dead is still named.
