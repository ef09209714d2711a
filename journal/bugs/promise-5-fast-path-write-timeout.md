# promise-5: The HTTP fast path kept a client that did not read

- **Found by:** An independent model tester.
- **Symptom:** A client that pipelined appends and read no response kept its connection for 5 minutes instead of 30 s.
- **Cause:** The fast path used its idle deadline for writes too.
- **Fix:** It has a write deadline of its own, which it renews at most once a second.
- **Cost:** At most one more timer update a second for each connection.
- **Tests:** `fast_path_keeps_a_client_that_does_not_read`.
