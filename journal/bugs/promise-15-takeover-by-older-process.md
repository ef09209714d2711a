# `recover --take-over` could not reach an older process

- **Found by:** An independent model tester.
- **Symptom:** With a newer, ready process of the same name, the command failed with `server address "" is not host:port`.
- **Cause:** The fallback for a process that the report omits had no address.
- **Fix:** The command asks every address in `--servers`. If exactly one has that name and waits for a takeover, it gets the attestation, also if the report lists another.
- **Cost:** Up to 2 s more if a listed server is silent.
- **Tests:** The case `takeover_by_older_process_fails`.
