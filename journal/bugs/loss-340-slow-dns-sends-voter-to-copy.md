# loss-340: Slow DNS sent a restarted voter to a copy

- **Found by:** An independent model tester. No release had it.
- **Symptom:** Four voters moved while the fifth was stopped, and copies of them ran at their former IP addresses. The fifth started while correct DNS answers took 5 s, joined the copy, and acknowledged an append that production lacked.
- **Cause:** An attempt at [hang-270](hang-270-silent-name-server.md) used the stored addresses after 1 s, and its connections outlasted the answer. The voter's log was a prefix of both histories.
- **Fix:** The attempt was undone, so a voter waits for the answer.
- **Cost:** hang-270 is open.
- **Tests:** The case `slow_dns_sends_voter_to_copy`.
