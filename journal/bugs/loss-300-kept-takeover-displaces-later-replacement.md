# loss-300: The takeover of an upgrade also applied to a later replacement

- **Found by:** An independent model tester, who reviewed the fix of loss-73.
- **Symptom:** A voter got the `--take-over` that R12 asks for, was cut off, and was replaced. On its return it took the name from the running replacement. After two more lost disks, the cluster resumed without the replacement's events.
- **Cause:** The answer to the question of R12 also counted as an ordinary takeover, which disables the waits for another process until the voter is verified.
- **Fix:** That answer only lifts R12, and ends when the voter learns of a higher incarnation of itself.
- **Cost:** A voter that later finds another directory with its name asks for a second takeover.
- **Not changed:** An ordinary takeover could still displace a later replacement. That is loss-350.
- **Tests:** `TestAnswerAboutReplacementsDoesNotDisplaceALaterOne`, and the case `kept_takeover_displaces_later_replacement` (`MODE=loss` for the lost events).
