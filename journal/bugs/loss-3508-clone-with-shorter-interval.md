# loss-3508: a clone with a shorter interval deleted the objects of a running original

An independent model tester found it. The first fix of [loss-3033](loss-3033-clone-deletes-objects-of-idle-original.md) watched the manifest for a few of the intervals that it had seen, and after a restart it had seen only its own. Each leader's record now states its interval.

Test: `clone_with_shorter_interval_deletes_objects_of_original`.
