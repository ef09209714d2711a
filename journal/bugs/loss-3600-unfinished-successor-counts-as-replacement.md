# loss-3600: an unfinished successor counts as the replacement

- **Found by:** An independent model tester.
- **How it showed:** After a failed `cluster create`, production's plan advised restoring the unfinished cluster. That dropped production's later events without `--accept-loss`, and left production acknowledging.
- **Cause:** The fix of loss-3053 added a state in which a cluster has a manifest with `purpose: supersede`, and has superseded nothing. `restore` took every such manifest as a replacement.
- **Fix:** The manifest states `awaits_succession`, which the record in the parent's directory outdates. Such a cluster is no loss in its parent's plan, and is still superseded with it. Its own plan lists the parent as a loss, and its successor supersedes both. `cluster fork --supersede` and `cluster create` refuse a lineage that omits that parent.
- **Tests:** `restore_of_failed_successor_drops_events_of_production`, `TestUnfinishedSuccessorReplacesNothing`, `TestSuccessorOfAnUnfinishedSuccessorSupersedesItsParent`.
