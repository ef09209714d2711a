# loss-490: A takeover vouched for a copy after a restart or a lost response

- **Found by:** An independent model tester, from the remainder of [loss-400](loss-400-takeover-answers-changed-question.md).
- **Symptom:** The operator answered only questions about another directory. The voter with a copy's directory restarted before its `--take-over`, or the response was lost and the command was repeated. The copy's log replaced an acknowledged event.
- **Cause:** A request did not name its question. The record of the questions that a voter had asked was in memory, and every request emptied it.
- **Fix:** The questions about a directory's origin and about a replacement have their own attestations, `not_copied` and `not_replaced`, with the flags `--attest-not-copied NAME` and `--attest-not-replaced NAME`. A voter accepts only the attestation for its current question, so the record is gone.
- **Cost:** Two flags, and two values of `accepted_attestation` and of the Attest request, which the command sends only to a voter that states them. The command of v0.2.0 cannot answer these two questions of an upgraded voter: it prints the warning, which names the flag, and sends nothing. Its other attestations work.
- **What remains:** A voter that still runs v0.2.0 takes `--take-over` as the answer about its origin.
- **Tests:** `TestOriginAndReplacementQuestionsHaveTheirOwnAttestations`. The cases `takeover_ends_waits_of_intact_voters` and `upgrade_across_power_cut_resumes_after_attestations` expect a plain `--take-over` to fail for each question. The tester's case `takeover_after_restart_vouches_for_copy`, with `TRIGGER=restart` or `TRIGGER=response`, repeats its set-up until the question changes, so it runs only by name.
