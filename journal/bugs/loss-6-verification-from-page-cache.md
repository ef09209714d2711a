# loss-6: the check before a deletion read the page cache

**Found by** an independent model tester. A bit of an object changed on the device below a directory archive. The voters deleted their copies, and the events were unreadable once the cache was evicted.

**Cause.** The read-back after an upload leaves the object in the page cache, from which the later verification was served.

**Fix.** Every scan of an object starts with `Store.DropCache`, which evicts the whole file. That covers removals, the scrubber's full checks and `restore`. Clients' reads still use the cache.
No client can bypass the cache of an NFS server or of an S3 store.

**Costs.** Each verification reads the device. No format changes.

**Tests.** The case `object_is_verified_from_page_cache`, and `TestVerificationBypassesTheCache`.
