# hang-3103: some producers of a shared quota got no turn

- **Found by:** an independent model tester.
- **How it showed:** Up to 7 of 40 producers failed while the others progressed.
- **Cause:** Beyond 3 s of debt, `reserveTurn` told a flow to ask again after a random delay, so a flow that had just been served could win again.
- **Fix:** The ledger queues those flows in order. An upload keeps its flow, and so its position, when it starts a new chain. A reserved turn whose sender has left is refunded.
- **Test:** `quota_starves_one_of_its_producers`, `TestProducersTakeTurnsBehindALongDebt`
