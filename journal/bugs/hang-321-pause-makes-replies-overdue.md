# A gateway's pause made replies overdue

- **Found by:** An independent model tester, in the fix of [hang-230](hang-230-expired-appends-free-the-window.md).
- **Symptom:** After pauses of 2 s, a gateway 400 ms from idle voters refused up to 735 of 7,000 appends with long deadlines, if another client had short ones.
- **Cause:** The replies to expired appends waited in the paused gateway's socket. Their latency counted as proof of a queue in front of the leader.
- **Fix:** The last interval of 500 ms or more without a reply is subtracted from that latency. A queue keeps delivering replies, and only one interval is subtracted, so a growing queue is still detected.
- **Cost:** A queue whose replies arrive in bursts is detected later by the interval between two bursts.
- **Tests:** `TestPauseOfTheMemberMakesNoReplyOverdue`, and the case `gateway_pause_with_short_deadline_refuses_others`, which runs only by name.
