# hang-3104: a refused append's successors waited until their deadlines

- **Found by:** an independent model tester.
- **How it showed:** A `Producer` reported a forbidden append after 4.6 s.
- **Cause:** The native API refuses invalid, forbidden and stale appends before the forwarder, and the throttle those whose token has ended. The leader learned of none, and held the successors.
- **Fix:** The quota gate's gap became `chain.Gap`. Each native connection records one for every such refusal, and answers the successors with `predecessor_missing` until the append returns. The gate checks the token itself, before it spends the balance.
- **Test:** `producer_waits_after_forbidden_append`, `TestSuccessorsOfEachRefusalAreAnsweredBeforeTheirDeadlines`, `chain_gaps_test.go` in `api/native`, `TestEachRefusalAlsoAnswersTheSuccessors`
