# One slow clock froze timestamps while two voters were down

This entry describes v0.3.0. [A later change](../decisions/latest-time-of-a-batch.md) closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** Three of five voters started, and one's clock then fell 50 s behind. A read with `since` missed a new event.
- **Cause:** The leader had no readings of the other two. One clock that is behind then looks like two that are ahead, and it selects the lower time, because a high one cannot be undone.
- **Fix:** Partial, so the bug stays open. Whenever a majority of the readings agree, each voter without a reading gets that time, as if it had stopped with a correct clock. At most two of those agreeing clocks are wrong, so the time is not too high. A pause of over 3 s discards the inferred readings, because they do not advance during it.
- **What remains:** If the clock was slow ever since the leader started or was paused, the readings -50, 0, 0 differ from 0, +50, +50 only by the true time, which no voter has. Following the pair would let two wrong clocks put the log in the future for good, and waiting would let one clock stop appends. The log's own time decides only beyond a minute, because a delayed reading of a correct clock can also be behind it.
- **Cost:** None.
- **Tests:** `TestEarlierAgreementOutvotesLaterErrorsOfABareMajority`, `TestInferredReadingsDoNotOutliveAPause` and the case `slow_clock_hides_events_from_since` pass. `clock_that_starts_slow_hides_events_from_since` shows what remains.
