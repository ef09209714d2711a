# A copy that uploaded nothing made restore discard the original's events

An independent model tester ran an idle copy with the original's `--archive`. `restore` attributed the original's later events to that copy, and its advice kept 10 of 60. The fix of loss-11 had caused this.

**Cause.** A voter recorded the move, and replaced the registered addresses, when it started.

**Fix.** Both now happen just before the first upload of a batch that was written at the new addresses. Until then the registrations describe the voters that wrote the objects.

**Cost.** One listing and a read of the registrations before each process's first upload. If a copy's upload fails for good after the move is recorded, `restore` still asks; `--prefer` then keeps the events.

**Tests.** `TestMoveIsRecordedOnlyWithAnUploadOfALaterTerm`, and the case `restore_advises_discarding_events_after_idle_copy`.
