# wrong-3071: `last=1` returned the first event of an append

**Found by** an independent model tester, who polled new keys while appends gave each two events.

**Cause.** If the search found no event, a second read at the log's end built the empty page. It returned the first event of an append that had committed in between.

**Fix.** If that read finds an event, the search runs again. The search also ignores events beyond the end that it saw first, because its last page could end inside an append.

**Tests:** `last_returns_event_inside_atomic_append`, `TestLastEventIsNeverInsideAnAppend`.
