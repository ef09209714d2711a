# promise-3134: An unstable preferred voter made leadership flap

**Found by** an independent model tester.

**Symptom.** Six outages of the preferred voter caused 12 elections.

**Cause.** The backoff belonged to one leader's term, and counted only transfers that failed.

**Fix.** Every voter keeps a backoff for each voter across terms. Failed transfers raise it, and so does each loss of leadership without a named successor, from the second on.

**Tests.** `unstable_preferred_voter_flaps_leadership` and `TestUnstablePreferredVoterReturnsAfterABackoff`.
