# loss-287: A copy's superseded directory replaced an acknowledged event

- **Found by:** An independent model tester.
- **Symptom:** Five voters asked for an ordinary takeover. The last one's question changed to that about its origin before its answer arrived, and the copy's log won.
- **Cause:** The first fix of [hang-287](hang-287-superseded-directory-refuted.md) also exempted a directory that had been superseded within a copy.
- **Fix:** That fix is undone. `--take-over` still answers whichever question the voter has on its arrival, which may matter for a copy that no peer can refute; that was not tested.
- **Cost:** hang-287 is open.
- **Tests:** The case `takeover_answers_changed_question_and_loses_event`.
