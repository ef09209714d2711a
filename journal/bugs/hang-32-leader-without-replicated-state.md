# A leader without its replicated state kept leading

- **Found by:** An independent model tester.
- **Symptom:** A voter with one flipped bit in `DATA/logstate` won an election, and no cursor could be read or written until it had replayed the whole archive.
- **Cause:** Fitness to lead ignored the replicated state, and a voter copies that state only from the leader. With a log of at most 4,096 batches it never copied it.
- **Fix:** A state is behind if it lags by over 4,096 batches or needs an archived batch. Such a voter copies the leader's state, is no successor, and as the leader transfers. It still campaigns while no leader is known: it may have the longest log, or all voters may be behind, and appends need no state.
- **Cost:** Cursors are unavailable for about 3 s after such an election. A leader whose state stays over 4,096 batches behind for 3 s under load transfers too.
- **Tests:** `TestEmptyVoterCopiesSnapshotInsteadOfAShortArchivedLog`, and the case `leader_with_damaged_state_checkpoint_stops_cursors`.
