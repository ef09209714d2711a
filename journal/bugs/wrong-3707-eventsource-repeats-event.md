# Node's eventsource repeats an event after a cut inside its id line (open)

- **Found by:** The author of the fix of [wrong-261](wrong-261-stream-id-before-data.md), as its remainder.
- **Symptom:** A consumer got 101 events for 100. The case uses a copy of the parser's rules in eventsource 2, and not the library.
- **Cause:** That parser keeps the `data` line across the reconnection, and delivers it. It also sends the previous `id`, so the member sends the event again.
- **Option, not built:** No order of two lines avoids it, but a third line would. A message could start with an `id` that means "before this event". A stream that resumes from such an ID would first give the kept data an event type that nobody handles.
  That breaks parsers that expect one `id` in a message.
- **Remedy:** Skip an event whose `offset` is not above the last one, or use a conforming parser.
- **Test:** The case `eventsource_repeats_event_after_cut_id_line`.
