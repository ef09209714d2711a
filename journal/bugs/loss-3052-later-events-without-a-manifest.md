# loss-3052: later events without a manifest

- **Found by:** An independent model tester.
- **How it showed:** `cluster create` dropped events that a parent of v0.3.0 had uploaded since the restore.
- **Cause:** The check took the parent's end only from the manifest, which is absent or stale there.
- **Fix:** It lists the parent's objects from the last one that the log knows. It does not list the whole cluster, which takes minutes in a large archive.
- **Tests:** `creation_drops_later_events_of_previous_release`, `TestUncommittedTailHidesNoEventsOfTheParent`.
