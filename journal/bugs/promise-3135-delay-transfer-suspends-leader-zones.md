# promise-3135: A transfer for delay suspended `leader-zones`

**Found by** an independent model tester.

**Symptom.** A distant leader handed over to the nearest voter, and leadership stayed outside the preferred zone for five minutes.

**Cause.** The slow leader ignored the preferences in its choice, and its hold-down blocked every preferred transfer.

**Fix.** It chooses the most preferred of the better voters. Both kinds of transfer obey one rule, `isHeldDown`, which exempts the voters that are more preferred than the slow leader. Exempting all preferred transfers was rejected: leadership would return to a degraded zone, and the hold-down would keep it there.

**Tests.** `delay_transfer_suspends_leader_zones` and `TestHoldDownExemptsAMorePreferredVoter`.
