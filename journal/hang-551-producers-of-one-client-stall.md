# hang-551: Several Producers of one client stall after a move (open)

- **Found by:** An independent model tester.
- **Symptom:** Four Producers above a `--client-window` of 64 KiB waited 4.9 to 7.6 s for a receipt after their gateway restarted, in 7 of 7 runs. With the default window, 4 of 4 runs passed.
- **Cause:** Probably `replaceSession` adopts the new session before it abandons the old one's calls, so later appends overtake their predecessors and fill the shared window. This is the remainder of [hang-510](hang-510-calls-fail-in-map-order.md).
- **Fix:** None was tried.
- **Cost:** None.
- **Tests:** The case `producers_stall_after_restarts`, which is expected to fail. It depends on a race, so it runs only by name.
