# wrong-3421: a voter's damage was inferred from the text of its warnings

- **Found by:** an independent model tester, from the code.
- **How it showed:** It was not seen on a running cluster.
- **Cause:** `hasServingMajority` searched for "are damaged". A voter with a diverged log or a damaged state has other warnings, and so counted as an intact copy.
- **Fix:** A status has `damaged`. The text is read only from members up to v0.4.0, and stays in the warnings for their sake.
- **Test:** `TestServingMajorityNeedsALeaderAndVerifiedVotersOfItsTerm`
