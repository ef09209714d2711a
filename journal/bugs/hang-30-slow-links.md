# Timeouts covered a whole request on a slow link

- **Found by:** An independent model tester.
- **Symptom:** The Python and Node uploaders repeated one request for ever at 800 kbit/s. `quorlog read` prints nothing at 700 kbit/s.
- **Cause:** A request of 1,000 scans, or a first page, needed longer than its timeout.
- **Fix:** The uploaders send about 256 KiB in a request, and double the timeout after each one that expires.
  With `CompletesArrivingPages` ([promise-241](promise-241-read-outlasts-timeout.md)), `Client.Read` completes a page of which 32 KiB have arrived when `Config.Timeout` expires. A smaller `Limit` would not help, because a page consists of whole batches.
- **Cost:** More requests for large scans. A `Read` on a slow link can outlast `Config.Timeout`, but not the deadline of its context, or `SilenceTimeout` without bytes.
- **Tests:** `TestOnlyTheContextInterruptsAPageThatIsArriving`, and the cases of hang-30.
