# An unlisted admin token listed itself

- **Found by:** An independent model tester.
- **Symptom:** While the voters restarted, a token that the cluster refused wrote its own record, and was then valid.
- **Cause:** `Authorize` admits admin requests before the first confirmed list. `RequireLease` then waited for that list, but checked only its revocations. Also, the lease became visible a moment before the flag that enables the check of the listing.
- **Fix:** Both use `checkList`, and the listing is checked as soon as a lease exists. `token list` and `transfer-leader` call `RequireLease` too.
- **Cost:** `transfer-leader` gets `no_quorum` from a leader that has not yet confirmed its first list.
- **Tests:** `TestWriteNeedsTheListingThatAuthorizeCouldNotCheck`, and the case `unlisted_admin_token_lists_itself`.
