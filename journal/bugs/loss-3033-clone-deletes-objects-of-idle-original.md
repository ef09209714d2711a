# loss-3033: a clone without a fork deleted the objects of an idle original

An independent model tester found it at `26864944`. Before a deletion, the leader looked only for another log's objects, and an idle original uploads none. It does rewrite the manifest.

The leader now waits until the manifest has stated the expiry for several intervals. A manifest whose expiry or end is below what was read an interval earlier is another writer's.
Each such manifest doubles the wait, up to 128 intervals, because a busy clone's own writes hide most of the original's.

The first design restarted its wait at each new expiry, so a retention could have starved it. The deleter now keeps one expiry until its wait has ended.
An objection that the original writes would outlast its stop, but a released original writes none, and rehearsals of upgrades are a common use of clones.

The cost: objects are deleted about four manifest intervals later, which is four minutes by default. An original that is stopped and has uploaded nothing still leaves no sign; the clone is then the cluster after a move.

Tests: `unforked_clone_deletes_objects_of_idle_original`, `TestDeletionWaitsWhileAnotherClusterRewritesTheManifest`.
