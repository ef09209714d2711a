# Two voters of a copy captured a new gateway

- **Found by:** An independent model tester.
- **Symptom:** The gateway had selected production, and appended to a copy at two stopped voters' addresses once the other voters restarted.
- **Cause:** The attempt at [hang-44](hang-44-first-leader-after-move.md) let two voters confirm a move, and forgot a contradiction when its connection ended.
- **Fix:** That attempt is undone. A voter that really moved also contradicts before it leaves, so keeping the contradiction would have the same effect.
- **Cost:** [hang-44](hang-44-first-leader-after-move.md) needed another fix.
- **Tests:** The case `new_gateway_follows_copy_at_addresses_of_two_stopped_voters`.
