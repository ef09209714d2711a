# A delayed HTTP cursor write overwrote a later one

This entry describes v0.3.0. [A later change](../decisions/conditions-that-a-request-must-state.md) closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** A write that waited 3 s in a paused gateway moved the cursor from 8 back to 3.
- **Cause:** An HTTP write has no ticket, so the member takes one when it reads the request, and that ticket covers the later write.
- **Fix:** Partial, so the bug stays open. A write without a condition is refused if the kernel received it over 1 s earlier, and no ticket is used after the request's 5 s, even if a pause has delayed the timer. A pause of the process thus cannot harm a client that waits 6 s. No complete fix exists: a write that the network, a proxy or a suspended machine delayed arrives exactly as a new write does, and a new one may move the cursor backward. Only the client's `if_version` tells them apart. The one other sign is a closed connection, which already cancels the request: of 800 writes that were abandoned that way in pauses below 1 s, none took effect. That is a race, and the close can be delayed too.
- **Cost:** Such a write gets 429 from a member that is over 1 s behind, even if its client still waits.
- **Tests:** The cases `paused_cursor_write_overwrites_later_write` and `paused_secure_gateway_refuses_cursor_write` pass. `delayed_cursor_write_overwrites_later_write` shows what remains.
