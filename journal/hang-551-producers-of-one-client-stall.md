# hang-551: Several Producers of one client stall after a move (partly fixed)

- **Found by:** An independent model tester. `producer_stalls_after_move` showed the same stall with one Producer on busy CPUs.
- **Symptom:** Four Producers above a `--client-window` of 64 KiB waited 4.9 to 7.6 s for a receipt after their gateway restarted, in 7 of 7 runs. With the default window, 4 of 4 runs passed.
- **Cause:** A Producer chose the appends to send before it had a connection, and sent new ones on the new session while earlier ones awaited the failure of the old. The leader held the later
  appends, which filled the window, so the gateway refused their predecessor until they expired. This was the remainder of [hang-510](hang-510-calls-fail-in-map-order.md).
- **Fix:** A Producer chooses the appends once it has the session, and stops at the first one that awaits its result on another session.
- **Cost:** After a move from a member that still answers, new appends wait for its answers.
- **Still open:** The four Producers wait up to 3.5 s on busy CPUs, and 1.5 s without any fault. They share one connection's window in arrival order, so a Producer's first append probably waits behind
  the others' resent backlogs of 2 MiB each. A window for each chain would remove that, but would let one client multiply its share.
- **Tests:** `TestAppendsDoNotOvertakeAPredecessorOnAnotherSession`. The result of the case `producers_stall_after_restarts` depends on the machine's speed.
