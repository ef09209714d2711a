# wrong-3062: superseded gateway stays ready

- **Found by:** An independent model tester.
- **How it showed:** A gateway of a superseded cluster passed `/readyz` while it refused every append, and no alert fired.
- **Cause:** Only voters knew of the successor.
- **Fix:** The leader states it in its announcement, from wire version 5. A gateway is then not ready, and the status, a metric and an alert show it. Voters stay ready, because the lost events are read from them.
- **Tests:** `superseded_gateway_stays_ready`.
