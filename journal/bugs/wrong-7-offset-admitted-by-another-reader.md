# After a restore, one Go reader admitted another's old offset

**Found by** an independent model tester.

**Symptom.** A program without `Config.ClusterID` read a restored log from offset 0. A second reader on the same `Client` then resumed at an offset of the old cluster, and skipped events.

**Cause.** `checkPosition` accepted every offset that the client had received in a page, a receipt, a cursor or a status.

**Fix.** The client keeps no such set. Exact offsets instead of ranges would only have made the fault rarer: a read from 30 after a page that ended at 30 is the same call
for a reader that continues and for one with an old offset. Only the program knows which it is. It gives `Config.ClusterID`, or states with
`Config.AllowUnpinnedReads` that it stores no offset. Otherwise an offset above the restore point is refused, as it is for HTTP and Kafka readers.

**Cost.** On a restored cluster, a program with neither field can no longer page, resume or save a cursor above the restore point. A tail that starts at or below it,
or at a time, continues. The commands are unaffected, because they check their own arguments.

**Tests.** `TestStoredOffsetBeyondARestoreIsRefused`, and the case `go_reader_skips_events_after_restore`.
