# Kafka producers stay in a copy that their gateway has left

**Found by** an independent model tester. v0.2.0 has it too.

**Symptom.** Producers that started through a gateway during loss-25 kept writing to the copy after that gateway had joined production.

**Cause.** The gateway's Metadata named the copy's brokers, whose own Metadata never names production.

**Narrowed, and open.** The gateway of the first report [no longer joins the copy](loss-25-wrong-31-provisional-selection.md). The bug remains where loss-25 does, and there the gateway cannot tell the copy from production.

It could name only itself while its selection is provisional. That was not built, because it would apply to every gateway whose `--join` is mostly down.
Metadata must also list the groups' coordinators, which are other gateways: with them a client reaches the copy's Metadata anyway, and without them its groups stop or get a second coordinator.

**Test.** The case `kafka_producer_stays_in_copy_after_gateway_leaves_it`, in which production now moves after the copy is taken.
