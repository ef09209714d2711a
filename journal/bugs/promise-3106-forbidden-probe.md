# promise-3106: a client with a request ID prefix stayed on a slow gateway

- **Found by:** an independent model tester.
- **How it showed:** The client never moved, although its gateway reported itself slow.
- **Cause:** It times a lookup of `quorlog/probe`, which such a token may not look up.
- **Fix:** The probe is `~kafka/probe`. Every token may look up that prefix, also on released members.
- **Test:** `client_with_request_id_prefix_stays_on_slow_gateway`
