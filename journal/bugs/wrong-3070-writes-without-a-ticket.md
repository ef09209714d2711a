# wrong-3070: late writes of writers and settings

**Found by** an independent model tester. With 400 ms of delay, one `StartWriter` took effect twice and fenced its own caller. A request that waited in a paused voter replaced a retention of 2,557 days by 25.

**Cause.** Only cursor writes carried the client's ticket, and only they checked the socket's delay. For any other write the member issued a current ticket whenever a copy arrived.

**Fix.** The client's loop for tickets and the member's check of one are now shared (`client/ticket.go`, `RunWithClientTicket`). From wire version 5, writers, settings and trims use them.
Over HTTP, the same three check the socket's delay. The other writes needed no change: a topic and a token are created only if absent, a revocation is final, and an assignment states its generation.

**Rejected.** Passing the ticket in the context: a trim by time may write a second record to advance the log's clock, which would have used up the ticket.

**Not covered.** An HTTP request that the network delays, and a client of v0.4.0, carry nothing that shows their age. `docs/replicated-state.md` says so.

**Tests:** `late_writer_start_fences_its_own_instance`, `paused_setting_write_overwrites_later_write`, `paused_writes_end_later_epoch_and_trim`, `TestWriteWithAClientTicketTakesEffectOnceAndNeverAfterALaterOne`.
