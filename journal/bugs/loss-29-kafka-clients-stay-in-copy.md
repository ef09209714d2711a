# Kafka producers stay in a copy that their gateway has left

**Found by** an independent model tester. v0.2.0 has it too.

**Symptom.** Producers that started through a gateway during loss-25 kept writing to the copy after that gateway had joined production.

**Cause.** The gateway's Metadata named the copy's brokers, whose own Metadata never names production.

**Narrowed, and open.** The gateway of the first report [no longer joins the copy](loss-25-wrong-31-provisional-selection.md). The bug remains where loss-25 does, and there the gateway cannot tell the copy from production.

**Attempt, not kept.** For the 15 minutes in which its selection can be overruled, a gateway with a quorum listed only itself, and redirected no fetch. It added the groups' coordinators only for a client that had sent FindCoordinator,
because clients accept no coordinator that Metadata omits. Each row is one run with librdkafka. The last two had no copy: four healthy gateways, whose `--join` had five outdated addresses beside the five voters.

| | Without the change | With it |
|---|---|---|
| The case | All later records are in the copy | None is; the producers end with a fatal error |
| The case, with a consumer group under the producers' host and client IDs | Not run | All 1,953 later records are in the copy |
| Clients of each gateway, of 24 with one bootstrap server | 10, 6, 4 and 4 | 24 |
| Producers that continue in the 20 s after that server stops, of 8 | 8 | 0 |

An application that also consumes thus still loses its records. In return, a cluster whose `--join` is half outdated, as during a planned move, would get all Kafka clients on its bootstrap servers, and lose their failover, after each restart.
Only a cluster with a reachable copy would gain, and there the gateway already stops with an error.

**Test.** The case `kafka_producer_stays_in_copy_after_gateway_leaves_it`, in which production now moves after the copy is taken.
