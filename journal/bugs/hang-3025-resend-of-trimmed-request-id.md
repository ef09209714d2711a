# hang-3025: The resend of a trimmed request ID blocked its partition

An independent model tester found it.

**How it showed.** The resend got `UNKNOWN_TOPIC_OR_PARTITION` 403 times in 45 s.

**Cause.** It had a new timestamp, so the leader's table of its term's IDs reported a conflict. The gateway then could not look the original up, because the index had freed the ID.

**Fix.** The leader treats an ID as absent if it conflicts with an append before the log's start. That holds for every API. An exact repeat is still answered as a duplicate while the table has it.

**Tests.** `resend_of_trimmed_request_id_blocks_partition` and `TestTrimmedAppendOfThisTermCausesNoConflict`.
