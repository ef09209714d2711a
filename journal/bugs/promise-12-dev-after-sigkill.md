# promise-12: `dev` failed right after a SIGKILL

- **Found by:** An independent model tester.
- **Symptom:** A new `quorlog dev` reported a port in use, or a running cluster. `recover` was also reported to exit with 1 within 3 s of a voter's start.
- **Cause:** The members of a killed launcher get their own SIGKILL only after it has exited, and a child between `fork` and `exec` holds its lock.
- **Fix:** A start waits up to 2 s for the lock and for the ports. The failure of `recover` was not reproduced, with this code or with v0.2.0; its case stays as a regression test.
- **Cost:** A port that another program holds is reported 2 s later.
- **Tests:** `dev_fails_after_sigkill`, `recover_fails_right_after_start`.
