# One full disk kept a rebooted voter from recovering

- **Found by:** An independent model tester.
- **Symptom:** A rebooted voter stayed `recovering` beside three healthy voters and one with a full disk, if one of the three was a few milliseconds further away.
- **Cause:** The fence began with the first three replies to the ask, and only those processes may report. The full voter answered each ask at once, and could store no fence.
- **Fix:** After a fence has timed out, the next ask waits up to 500 ms for every peer in contact. That only delays a step.
- **Cost:** Such a recovery takes about 0.5 s longer than one beside healthy disks. A repeated attempt waits 500 ms more if a running peer does not answer.
- **Tests:** `TestStalledDiskDoesNotDelayARecoveryBesideThreeHealthyVoters`, and the case `rebooted_voter_waits_for_a_full_disk`. Its delay rose from 5 to 100 ms, so that the distant voter is never among the first three by chance.
