# loss-220: `restore` took a brief 404 for a lost object

- **Found by:** A model, from a lead of an independent model tester.
- **Symptom:** A store listed an intact object, and answered its reads with 404 for 6 s. `restore` advised an `--end-offset` that discarded 30 of 40 events.
- **Cause:** A missing object counted as damage after one retry, although the listing contradicted that.
- **Fix:** `restore` retries an object that it has listed for two minutes. After that it reports damage, and says to repeat the command after an outage. If no other object is readable either, it reports an outage and advises no `--end-offset`.
- **Cost:** Objects that stay listed and missing delay a restore by two minutes, which they share. An object that goes missing over two minutes after that wait starts a new one (`TestLaterOutageStartsANewWaitForListedObjects`). The listed keys stay in memory. An object that the listing omits too still counts as lost.
- **Tests:** `TestListedObjectThatIsBrieflyMissingIsNoGap`, and the case `restore_takes_brief_404_for_lost_object`.
