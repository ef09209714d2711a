# The status blamed healthy voters for a missed fence

- **Found by:** An independent model tester, by reading. The simulator confirmed it.
- **Symptom:** All five voters rebooted, and one died during the fence. The others then named all their peers as down or unable to store a recovery.
- **Cause:** An untrusted voter answers no fence while another is down. Only a later fence cleared the record of that miss, and none could start.
- **Fix:** A voter clears the record when the replies to its next ask stay insufficient.
- **Cost:** None.
- **Tests:** `TestVoterThatDiesDuringAFenceIsTheOnlyOneNamed`.
