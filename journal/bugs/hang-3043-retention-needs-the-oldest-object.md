# hang-3043: a retention never started after the loss of the oldest object

An independent model tester found it at `26864944`. A retention starts at the first event's time. A failed read of that event counted as "unknown", for ever and without a warning.

The leader now takes the end of that object instead, which later objects record. The first trim can thus exceed the retention's speed limit by that one object, but never removes an event that has not expired.
If that fails too, `status` warns.

Test: `retention_never_starts_after_loss_of_oldest_object`.
