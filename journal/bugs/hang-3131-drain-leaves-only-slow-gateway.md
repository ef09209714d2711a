# hang-3131: A drain left only an unready slow gateway

**Found by** an independent model tester.

**Symptom.** While one of two gateways drained, the other stayed unready as slow, and HAProxy refused every append.

**Cause.** The leader counts every connected gateway, and its verdict lasts 6 s after the last probe.

**Fix.** A slow gateway fails `/readyz` only while gossip lists at least as many healthy gateways in service in its zone as slow ones. A revocation by the leader would need a new field in the probe, and would come later.

**Tests.** `draining_gateway_leaves_only_unready_slow_gateway` and `TestSlowGatewayLeavesServiceOnlyIfHalfOfItsZoneRemains`.
