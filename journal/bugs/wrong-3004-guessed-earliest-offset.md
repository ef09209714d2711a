# ListOffsets guessed the earliest offset

- **Found by:** An independent model tester.
- **Symptom:** During a leader's pause, a seek to the beginning got a trimmed offset, and the consumer then reset to the end.
- **Cause:** `findEarliestOffsets` discarded the error of its call to the leader.
- **Fix:** It waits for the leader, and otherwise returns an error that clients retry. A saved search by time is also dropped once a trim has removed its result.
- **Tests:** `TestInterruptedSearchForgetsATrimmedResult`, and the case `seek_to_beginning_skips_topic_during_leader_pause`.
