# A Go client never reached a slow server beside a fast one that lags

- **Found by:** Failures of `TestReadDoesNotMoveToALaggingServer` on busy CPUs.
- **Symptom:** Reads failed with `lagging` until their deadline, although a server with a slow link had the events.
- **Cause:** After 150 ms of the slow handshake, the client also dialled the lagging server, which won each time.
- **Fix:** Each `lagging` in a row from a server doubles the delay before it is dialled beside another, up to 4 s. Errors of the archive and the quorum do not count.
- **Cost:** If the other server is silent, a client takes up to 4 s to return to one that has lagged repeatedly in the last 30 s.
- **Tests:** `TestSlowServerIsReachedBesideAFastLaggingOne`. It was not reproduced with separate processes.
