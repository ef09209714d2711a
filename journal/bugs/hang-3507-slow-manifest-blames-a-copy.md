# hang-3507: slow writes of the manifest stopped all deletions

An independent model tester found it. It was a regression of the first fix of [loss-3033](loss-3033-clone-deletes-objects-of-idle-original.md), which took a late write of the cluster's own for a copy's. The leaders' records replaced that mechanism.

Test: `slow_manifest_writes_stop_deletions`.
