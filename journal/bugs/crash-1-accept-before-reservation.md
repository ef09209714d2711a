# Reconnecting HTTP clients used up the descriptors of a voter

- **Found by:** An independent model tester.
- **Symptom:** With 3,000 reconnecting clients and a limit of 1,024 descriptors, a voter could not open a file and exited.
- **Cause:** The listener accepted without limit, and each connection reserved its descriptor only once its goroutine ran. A connection also had no reservation while it waited for `net/http`.
- **Fix:** The accepting goroutine reserves the descriptor or closes the connection, and that one reservation lasts until the connection is closed.
- **Cost:** None.
- **Tests:** The case `reconnecting_http_clients_exhaust_voter_descriptors`.
