# A slow clock refused a valid since

- **Found by:** An independent model tester.
- **Symptom:** A member whose clock was 10 s behind answered a read with a stored event's timestamp as `since`, and a `wait`, with 400.
- **Cause:** The check that the wait reaches `since` used the member's own clock. The Go client used that of its host.
- **Fix:** A member refuses only by the log's time, which it first advances if the log is idle. The Go client accepts a time that an event has reached; it still judges a later one by its caller's clock.
- **Cost:** A refusal commits an empty batch, which concurrent requests share, and is a 503 without a quorum.
- **Tests:** `TestSinceIsComparedWithTheTimeOfTheLog`, and the bug's case.
