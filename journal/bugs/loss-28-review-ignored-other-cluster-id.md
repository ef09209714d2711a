# A gateway stayed in an unrelated cluster

**Found by** an independent model tester.

**Symptom.** Only an unrelated cluster's `--join` address answered at a gateway's start. It still appended there, without a warning, after production's five addresses had returned.

**Cause.** The handshake with a seed of another cluster ID fails, and `surveySeeds` counted that seed as silent.

**Fix.** It returns those addresses, and `compareSelection` counts them against the selection. The member then stops serving, as in [loss-27](loss-27-member-left-for-copy.md).

**Cost.** A member that chose correctly also stops, if other clusters take most of its `--join` addresses within 15 minutes of its start.

**Tests.** `TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection`, and the case `gateway_stays_in_unrelated_cluster_after_production_answers`.
