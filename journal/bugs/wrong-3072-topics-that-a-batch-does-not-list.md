# wrong-3072: topics after a batch's first 1,000

**Found by** an independent model tester. Such a topic could become versioned although it had events, or get a first offset after its first event.

**Cause.** A batch lists 1,000 topics, and the replicated state took that list for complete.

**Fix.** From feature level 5, the state takes the other names from the batch's summary, or from its events if it has none. A topic that may have earlier events gets the first offset 0.
A first fix did this at level 4, where voters of v0.4.0 would have computed another state. It also marked every name after a batch without a summary, so one append could have disabled versioned topics.

**Cost.** Level 4 left no trace of an omitted name. A cluster that has 996 topics or more at the rise therefore creates no further versioned topic. 996 is a full list without the four reserved names.
A topic that level 4 has already registered keeps its entry, because members cache those for ever.

**Tests:** `versioned_topic_hides_event_of_wide_batch`, `topic_read_omits_event_of_wide_batch`, `wide_batch_of_level_4_hides_event_after_upgrade`, `TestTopicThatABatchDoesNotListKeepsItsEvents`.
