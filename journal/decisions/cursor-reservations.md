# A distant writer reserves a cursor

## The problem

A write's ticket is refused if its key has changed since the ticket was issued. That keeps an abandoned write from undoing a later one. A writer 500 ms away
therefore never succeeded beside a consumer that saved the cursor every few milliseconds (hang-27).

## Options

- **Accept a stale ticket for an unconditional write.** The leader cannot tell a slow copy from an abandoned one, so this breaks the promise.
- **Let the gateway renew the ticket.** A gateway that was paused would renew it for a client that has gone.
- **Delay the other writers.** Chosen. After two slow, stale attempts the writer asks for a ticket with a reservation. The leader holds the key's other writes, waits for those
  that have begun, and releases them once the reserved write is decided, after 2.5 s at most. The ticket's rule is unchanged, so a reservation that a failover loses costs only another attempt.

A reservation needs the right to write the cursor. The case now succeeds in 4.1 s, of which the handshake takes half. A round trip above about 2 s can still starve.
