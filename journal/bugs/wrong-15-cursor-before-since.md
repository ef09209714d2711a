# A cursor that was set by time could start before that time

- **Found by:** An independent model tester.
- **Symptom:** `tail --cursor NEW --since NOW` printed events with earlier timestamps. `cursors set` and `cursors prune` share the code.
- **Cause:** `findCursorPosition` took the end of the log as the position when no later event existed, although earlier timestamps could still commit there.
- **Fix:** In that case it reads the empty period from that time to itself, and uses the position only once `IsUntilReached` is set.
- **Cost:** One empty batch on an idle log. It needs a member of v0.2.0 or later.
- **Tests:** The case `tail_with_new_cursor_prints_events_before_since`.
