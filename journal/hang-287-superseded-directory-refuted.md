# hang-287: An intact directory was refuted by incarnations that a copy had given it

- **Found by:** The simulator's seeds in CI.
- **Symptom:** In seed 531038662 at `29c9367a`, three voters made no progress after healing. The only one with the log stated that its directory came from a copy, and advised an empty one.
- **Cause:** From the trace: a copy's directory had superseded the running voter, which stored the copy's incarnations. One peer lagged and the other was rolled back, so after a power cut both seemed never to have run with it.
- **Fix:** The first refutation does not apply to a directory that was superseded at its start. That voter asks for a takeover, as other superseded ones do. It was not reproduced on real processes.
- **Cost:** A copy's directory that has stored a supersession asks about its origin instead of being refuted.
- **Tests:** `TestIncarnationsOfASupersededDirectoryDoNotRefuteIt`. The seed passes too, but its schedule changes with the fix.
