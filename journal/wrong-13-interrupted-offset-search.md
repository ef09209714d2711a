# An incomplete search gave an offset

- **Found by:** An independent model tester.
- **Symptom:** One interrupted ListOffsets gave all of a member's clients a latest offset that no consumer reached. From the code, a search by time that exceeded 3 s or 256 MiB also returned an offset and a timestamp of no record.
- **Cause:** Both searches returned the point that they had reached as their result, and the first one was cached.
- **Fix:** An incomplete search is a retriable error. The member keeps its progress, so a retry continues it. A request may search for 20 s. A Fetch whose search fails states the end of the log as the high watermark, for that response only.
- **Cost:** A search by time on a partition that has long been idle takes as long as the scan to its next record, and the client's timeout can expire first.
- **Tests:** `TestInterruptedSearchFailsAndItsRetriesContinueIt`, `TestSearchByTimeIsExactAfterAnyNumberOfBytes`, which replaces a check of the early answer, and the bug's case.
