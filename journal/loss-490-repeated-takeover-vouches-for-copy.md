# loss-490: A takeover vouched for a copy after a restart or a lost response

- **Found by:** An independent model tester, from the remainder of [loss-400](loss-400-takeover-answers-changed-question.md).
- **Symptom:** The operator answered only questions about another directory. The voter with a copy's directory restarted before its `--take-over`, or the response was lost and the command was repeated. The copy's log replaced an acknowledged event.
- **Cause:** A request does not name its question. The record of the questions that a voter has asked is in memory, and every request empties it.
- **State:** Open. A request that names its question would cover both triggers.
- **Tests:** The case `takeover_after_restart_vouches_for_copy`, with `TRIGGER=restart` or `TRIGGER=response`. It repeats its set-up until the question changes, so it runs only by name.
