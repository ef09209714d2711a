# loss-77: A running gateway followed an older copy

- **Found by:** An independent model tester.
- **Symptom:** Three voters had moved one at a time since a snapshot. A copy of that snapshot then started with one voter at its namesake's address, and a gateway acknowledged appends in it.
- **Cause:** The fix of hang-111 distrusted voters only if most of the member's addresses were among their former ones. Here two of five were.
- **Fix:** One such address is enough.
- **Cost:** After most voters have moved at once, the addresses of the others count as former ones too. A gateway that is then cut off during three single moves and two reboots waits for a restart.
- **Tests:** `running_gateway_follows_older_copy_after_single_moves`.
