# loss-3051: uncommitted tail hides later events

- **Found by:** An independent model tester.
- **How it showed:** A restore kept 30 uncommitted events. The parent returned and committed 20 others, and `cluster create` saw no higher offset.
- **Cause:** The checks of `create` and `fork` compared offsets and indexes, which an uncommitted tail shares with other batches.
- **Fix:** `archive/parent_end.go` compares log positions, with their chained checksums, with the voter's own log. The planned end counts only proven events, and the manifest states its commit's index and checksum, for events that were never uploaded.
- **Tests:** `uncommitted_tail_hides_later_events_from_creation`, `TestUncommittedTailHidesNoEventsOfTheParent`.
