# An unreadable archive failed reads that did not need it

**Found by** an independent model tester.

**Symptom.** A page of intact events failed if its limit reached into a lost object. A follower that restarted during an outage failed lookups of recent keys.

**Cause.** `readSpan` dropped the batches that it had read when a later part failed. The follower compared each run of its key index with the run's last batch, which was archived.

**Fix.** A page ends before the first unreadable batch. The follower lists its verified runs in a file, with a recent tip of their history, and after a restart compares only that tip.

**Cost.** A page may be shorter after a transient error. The follower writes a small file every 10 s, which earlier releases ignore.
If it was stopped for longer than the local window, that tip is archived too, and its older runs wait for the archive.

**Tests.** The cases `lost_object_fails_pages_of_intact_earlier_events` and `follower_restart_during_archive_outage_fails_lookups_of_recent_keys`.
