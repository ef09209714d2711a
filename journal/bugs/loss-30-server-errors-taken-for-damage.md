# Restore took a brief S3 error for damage

An independent model tester answered the reads of one intact object with 503 for 6 s. `restore` advised an `--end-offset` that discarded 30 of 40 events. The fix of loss-5 had caused this.

**Cause.** Two server errors count as damage while another object is readable. That only costs a voter an upload, but `restore` gives up the object's events.

**Fix.** The reader of `restore` repeats such a read for two minutes first, wherever it occurs, and its error then says to repeat the command after an outage. It waits once for each object.

**Cost.** Each object that a bucket can never return delays a restore by up to two minutes. An I/O error of a directory still counts as damage at once.

**Test.** The case `restore_takes_brief_s3_error_for_damage`.
