# A ticket from the future undid `set-owner`

- **Found by:** An independent model tester.
- **Symptom:** A cursor's former owner, sending tickets with base index 2^62, overwrote the new owner.
- **Cause:** The owner is checked before the write, and only the ticket's base index refuses a write after a later change. The client supplied that index.
- **Fix:** A member refuses a client's base index above a commit that it confirms before it reads the owner. `Machine.Apply` is unchanged.
- **Cost:** One more round trip to the leader for a native cursor write with a token that is not an admin token.
- **Tests:** The case `future_ticket_undoes_set_owner`, which now waits for feature level 2 or higher.
