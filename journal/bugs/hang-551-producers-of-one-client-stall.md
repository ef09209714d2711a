# hang-551: Several Producers of one client stall after a move

- **Found by:** An independent model tester. `producers_stall_after_restarts@pause` showed the same stall with one Producer on busy CPUs.
- **Symptom:** Four Producers above a `--client-window` of 64 KiB waited 4.9 to 7.6 s for a receipt after their gateway restarted, in 7 of 7 runs. With the default window, 4 of 4 runs passed.
- **Cause:** A Producer chose the appends to send before it had a connection, and sent new ones on the new session while earlier ones awaited the failure of the old. The leader held the later
  appends, which filled the window, so the gateway refused their predecessor until they expired. This was the remainder of [hang-510](hang-510-calls-fail-in-map-order.md).
- **Fix:** A Producer chooses the appends once it has the session, and stops at the first one that awaits its result on another session.
- **Cost:** After a move from a member that still answers, new appends wait for its answers.
- **The rest:** The four Producers still waited up to 3.5 s, because each one's first append waited behind the others' backlogs of 2 MiB. With [one sender](../decisions/client-sender.md), which takes them in turn,
  the longest wait was 1.4 and 2.1 s. With a turn for each chain in the gateway too, it was 0.6 s.
- **Tests:** `TestAppendsDoNotOvertakeAPredecessorOnAnotherSession`. `TestProducersOfOneClientSendInTurn`, and the case `producers_stall_after_restarts@restart`.
