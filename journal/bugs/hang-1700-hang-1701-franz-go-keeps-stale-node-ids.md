# hang-1700, hang-1701: franz-go consumers kept a stale node ID

**Found by** [an audit](audit-of-padding-and-stripes.md): 2 of 16 runs of `random_faults` ended with a stuck group. The functions below are those of franz-go 1.22.3. The test's load is unchanged.

## hang-1700: The coordinator has moved

**Cause.** `doLoadCoordinators` takes only the node ID from FindCoordinator, and `brokerOrErr` loads metadata only for an unknown ID. A failed dial drops the cached coordinator, but not its address.
The group's loop would load metadata after a failed join. In the audit's logs it never joined: `joinAndSync` waits for all [queued commits](hang-920-group-consumer-resumes-late.md), and each of those retried the old address until its timeout.
A Kafka broker that moves with its ID would cause the same, but a server can prevent it.

| Option | Verdict |
|---|---|
| A documented limit, and `kgo.MetadataMaxAge` in the load | Rejected. Users with the defaults would still wait 5 minutes. |
| IDs from the address for all clients | Rejected (reasoned). During an upgrade kafkajs would see two IDs for one address, as in [loss-1](loss-1-kafkajs-empty-produce.md). |
| An unknown ID for a client that repeats FindCoordinator | Rejected (reasoned). It needs state, and the client asks another member each time. |
| **IDs from the address for franz-go, from feature level 4** | Chosen. A moved gateway has an unknown ID, so the client loads metadata. |

**Cost.** franz-go sees one change of the leader when the level rises. Below that level the stall remains.

## hang-1701: A follower named a gateway that was not the client's

**Cause.** A follower that could not serve a Fetch named the client's gateway as the preferred replica, by its own view of gossip. During faults that can be another gateway than the partition's leader.
franz-go moves there if any earlier Metadata had that replica, because it never deletes from `sinksAndSources`. Once Metadata omits that gateway, each fetch fails with `errUnknownBroker` and loads metadata again.
Only a new leader, a new leader epoch or 30 minutes end that. The consumer reports no error and keeps its session, so no other member takes its partitions.
The gateway need not fail: with more than five gateways, Metadata lists a substitute only while one of the client's own is away.

The audit's run kept no logs, so its cause is inferred. It had eight gateways, followers that restarted during an outage, no fetch error, and one member's partitions stuck.

| Option | Verdict |
|---|---|
| `OFFSET_OUT_OF_RANGE` with a higher start offset, after which franz-go returns to the leader | Rejected (reasoned). If the client takes that follower for the leader, it resets its offset. |
| An error, and the [bypass of unreachable followers](hang-212-follower-with-blocked-kafka-port.md) | Rejected (reasoned). That takes 15 s. |
| **Node 0 is "this client's gateway", as node 1 is its follower** | Chosen. Metadata lists it whenever it lists node 1 beside a gateway, so the follower's view no longer matters. |

**Cost.** franz-go sees its gateway twice, and opens one more connection to it. A response without topics omits node 0, because franz-go sends ListGroups to every broker of such a response.
Members of v0.3.0 omit it too. A consumer that is at node 0 then pauses until its next Metadata from a newer member. The redirect does not wait for feature level 4, because a follower that starts during an outage does not know the level.

## Tests

`TestFranzGoReachesACoordinatorThatHasMoved` and `TestFranzGoOutlastsTheGatewayThatItsFollowerPrefers` use franz-go itself. Without the fixes, the first dials the old address and the second gets no further record.
