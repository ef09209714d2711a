# A leader read showed trimmed events while the leader replayed its log

- **Found by:** A fault run, after which the manual had gained an exception.
- **Symptom:** After `trim` had returned, a restarted leader served a read below the start.
- **Cause:** Its confirmations waited only 250 ms for the replicated state, and then stated the start that they knew.
- **Fix:** They wait for as long as the leader can rebuild the state from its own segments, and fail with `lagging` at the request's timeout.
- **Cost:** After a restart of all voters, leader reads wait for the replay since the last checkpoint, or of the whole local log if the state's file is lost.
- **Not covered:** A leader whose state needs batches before its first segment, which is wrong-3442.
- **Tests:** The case `leader_read_shows_trimmed_events_during_replay`.
