# A retried event's bytes outlive its trim (open)

- **Found by:** [An audit](audit-of-padding-and-stripes.md), from the code.
- **Symptom:** After a trim past an event, a native page from a later offset has its bytes. In one run, 6 of 10 retries among 200 new events left a copy. Only a token that may read the whole log gets such pages.
- **Cause:** The leader keeps a duplicate in its sender's compressed frame, as [padding](../decisions/padding.md).
- **Options, none built:** Without padding the leader compresses each such frame again, which took 23% of its time at 500,000 appends a second. A trim cannot remove the later batch, which has other events. Removing the padding from pages would leave it on disk and in the archive.
- **Remedy:** Trim past the time of the last retry.
- **Test:** The case `padding_of_retry_outlives_trim`.
