# A restarted voter never received a batch again

- **Found by:** A developer, while writing the case of loss-75.
- **Symptom:** One voter was down and one had a stalled disk. A third was killed before it had written a batch, and restarted with a healthy disk. The leader then refused all appends, and blamed that disk.
- **Cause:** The voter kept its incarnation, so the leader still counted the batch as accepted and sent no probe. A new batch would have revealed the loss, but a leader whose commits are stalled admits none.
- **Fix:** The leader also probes a voter that has accepted everything and has not reported it as durable one heartbeat interval later.
- **Cost:** One empty message for each heartbeat to a voter with a slow disk.
- **Tests:** `TestRestartedVoterReceivesItsUnsyncedBatchAgain`, and the case `restarted_voter_never_gets_unsynced_batch`.
