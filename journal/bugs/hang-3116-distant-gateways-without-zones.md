# hang-3116: Gateways in a distant region were never ready without zones

**Found by** an independent model tester.

**Symptom.** Without `--zone`, the load balancer of a region 140 ms from the leader refused every append.

**Cause.** The leader compares a gateway with the median of its zone, and without zones that is the median of all.

**Fix.** A gateway accepts the verdict only if its round trips exceed its own shortest one to that leader by 100 ms, or if that one exceeds 250 ms. The gateway keeps this record, because the leader forgets its samples in each term, and would take an existing fault for a distance. A gateway that is up to 250 ms late from its start is now taken for distant. One that is further away still needs a zone.

**Tests.** `distant_gateways_are_never_ready@without_zones` and `TestSteadyDistanceWithoutZonesIsNoFault`.
