# Restore keeps an append whose retry got a conflict

This is open. An independent model tester let a leader store an append alone. The other four voters committed other content under its request ID, refused the retry with `request_id_conflict`, and were lost.
A restore from the old leader kept the first append.

**Why no rule can decide.** Let the survivor store batch B and stop. In one history, the others stored B too, the producer was acknowledged, and they were lost. In the other, they never got B, and committed
other content. The survivor received the same messages in both, so its directory is the same. Keeping B is wrong in the second, and discarding it loses an acknowledged event in the first.
A commit record does not help: the survivor can stop between B and that record.

**Attempt.** A build stopped whenever the log ended with unproven events, and printed both `--end-offset` values. The case passed. But the last acknowledged batch never has proof in a minority of the directories,
so it also refused intact survivors of a healthy cluster: 3 of the 9 other cases with `--source` failed, among them `restore_drops_unreadable_last_batch`, which requires that an intact copy suffices.
The operator has no more evidence than the logs, and the only answer that loses no acknowledged event gives today's result. The change was not kept.

`restore` prints the unproven offsets and the `--end-offset` that discards them. The case `restore_stores_append_that_got_conflict` is expected to fail.
