# Five features that are not in the tree

Commit `f7c327b2` has the audit trail, Kafka's OffsetDelete, dense offsets, DeleteTopics and CreatePartitions. They were written as part of feature level 4.
`26864944` was then released with that level and without them, so its members could not have read their records, snapshots or calls. The next commit but one removes them, and keeps the fixes and the speed work beside them.

| Option | Result |
|---|---|
| Move them to level 5 | Five features' formats would be frozen with a level that exists for fixes. Their own audits had found three losses. |
| Return to `26864944` | It would drop about twenty fixes, among them that of hang-1661, and the work that holds 700,000 appends a second. |
| Remove them hunk by hunk | Chosen. A reading of every remaining difference from `26864944` then looked for other changes of level 4's formats. |

That reading found three:

- **Errors stated their variant in a field,** which extended the replies of wire version 4. Released members and clients match the text, so that must stay in any case. The field is removed, as are the status fields `slow`, `damaged` and `reduced`, which a released voter would never have set.
- **The fixes of wrong-2082, wrong-2184 and wrong-2240 changed how a batch registers topics.** They are removed. wrong-3072 is the same fault, and its fix needs level 5.
- **The fix of wrong-2101 sends a form of `after` that a released leader cannot parse.** It stays, and needs level 5.

Three entries describe the features as they are at `f7c327b2`: [audit-trail](audit-trail.md), [dense-kafka-offsets](dense-kafka-offsets.md) and [topic-changes](topic-changes.md).
