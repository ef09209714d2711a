# A consumer of the event stream skipped an event after a cut

- **Found by:** An independent model tester.
- **Symptom:** Node's eventsource 2.0.2 missed one event without an error when its member was killed during a replay.
- **Cause:** Each message had `id` before `data`. That library applies an `id` line at once, where the standard waits for the end of the message, so it resumed after an event that it had not delivered.
- **Fix:** `id` follows `data`. A cut between the `id` line and the blank line would still skip the event, and one inside the `id` line would join two events' data, because the library keeps
  complete lines across a reconnection. Each stream therefore starts with a blank line, at which the library delivers them. Conforming clients ignore it.
- **What remains:** That library repeats one event after a cut inside the `id` line. A parser that applies the `id` at once and also discards its unterminated message skips one after a cut before the last byte.
  No order avoids both, because a cut can separate any two line ends. An `id` in a later message would give conforming clients the wrong `lastEventId`. The documentation now says which `id` to send.
- **Cost:** A parser that relied on the order of the two lines must read to the blank line.
- **Tests:** `TestTailThatIsCutAtAnyByteSkipsNoEvent` and the case `eventsource_skips_event_after_cut_stream`.
