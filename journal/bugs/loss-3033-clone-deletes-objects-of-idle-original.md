# loss-3033: a clone without a fork deleted the objects of an idle original

An independent model tester found it. Before a deletion, the leader looked only for another log's objects, and an idle original uploads none.

The first fix watched the shared manifest for writes that were behind this cluster. A tester broke it in both directions. A slow write of the cluster's own passed for a copy's ([hang-3507](hang-3507-slow-manifest-blames-a-copy.md)),
and a clone's writes hid the original's ([loss-3508](loss-3508-clone-with-shorter-interval.md)). One key cannot show who has written it.

Each leader now rewrites a record under a key of its own process, which states its interval. Before it deletes log objects or checkpoints, a leader lists the others' records.
It waits until each has missed two updates, by its own monotonic clock, and then deletes that record. If one keeps changing, it warns.

The cost: one more write in each interval, and the first deletion after a change of leader waits two intervals.
An original that runs v0.4.0, or is stopped, and has uploaded nothing still leaves no sign. The clone is then the cluster after a move.

Tests: `unforked_clone_deletes_objects_of_idle_original`, `TestRecordOfAnotherLeaderBlocksDeletionsUntilItMissesTwoUpdates`.
