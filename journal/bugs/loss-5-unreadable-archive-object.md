# loss-5: an unreadable archive object was taken for an outage

**Found by** an independent model tester. With one changed bit on btrfs, the uploader's check failed with EIO, the other voters deleted their copies, and a full disk later made the uploader
delete its own. With one changed bit in SeaweedFS, all removal stopped. `restore` failed on such an object although `--source` had its events. An unreadable newest object also stopped all uploads.

**Cause.** `classifyReadError` counted only a missing or short object as damage, and only damage starts a repair. A store with its own checksums never returns the changed bytes: it returns an error.

**Fix.** `objectstore.IsUnreadable` selects I/O errors, 5xx replies other than `SlowDown`, and closed connections. `rangeReader.runRead` takes one for damage if the same request fails twice, and after each
failure another object is readable: a voter's registration, or else a neighboring object. A listing would not do, because SeaweedFS lists keys while its volume server is down.
A denied request and a timeout remain outages, during which nothing is deleted. On a voter, a wrong verdict only causes an upload of the same contents, which the repair's throttle limits. `restore` [waits longer](loss-30-server-errors-taken-for-damage.md).

**Costs.** A failed read makes up to two listings and a few reads of one byte, and is repeated once. No format changes.

**Tests.** The cases `unreadable_object_is_not_rewritten`, `corrupt_s3_object_is_not_rewritten`, `restore_fails_on_unreadable_object` and `unreadable_newest_object_stops_uploads`;
`TestReadErrorIsDamageOnlyIfItRepeatsForOneObject`, `TestUnreadableNewestObjectIsWrittenAgainSoThatUploadsContinue` and `TestBucketReportsServerErrorsAndCutRepliesAsUnreadable`.
