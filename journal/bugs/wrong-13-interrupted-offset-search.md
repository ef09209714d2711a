# An incomplete search gave an offset

- **Found by:** An independent model tester.
- **Symptom:** One interrupted ListOffsets gave all of a member's clients a latest offset that no consumer reached.
- **Cause:** The search returned the point that it had reached as its result, and that was cached.
- **Fix:** An incomplete search is a retriable error. The member keeps its progress, so a retry continues it. A request may search for 20 s. A Fetch whose search fails states the end of the log as the high watermark, for that response only.
- **Cost:** A client must retry. A search by time that reaches its bound [still returns an earlier offset](hang-71-unbounded-search-by-time.md).
- **Tests:** `TestInterruptedSearchFailsAndItsRetriesContinueIt`, and the bug's case.
