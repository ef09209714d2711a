# hang-510: A Producer above its window stalls after a move

- **Found by:** An independent model tester.
- **Symptom:** Receipts paused for 3.3 to 4.8 s when a `Producer` above `--client-window` changed member, in 7 of 8 runs on busy CPUs.
- **Cause:** A session failed its calls in map order, and the `Producer` resent each at once. Later appends filled the next member's window, and the leader held them until their deadlines.
- **Fix:** The calls fail in the order of their requests.
- **Cost:** One sort for each lost or abandoned session.
- **Tests:** `TestAbandonedCallsFailInTheOrderOfTheirRequests`. The case `producers_stall_after_restarts@pause` passes reliably only with the fix of [hang-551](hang-551-producers-of-one-client-stall.md).
