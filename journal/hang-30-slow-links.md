# Timeouts covered a whole request on a slow link

- **Found by:** An independent model tester.
- **Symptom:** The Python and Node uploaders repeated one request for ever at 800 kbit/s. `quorlog read` prints nothing at 700 kbit/s.
- **Cause:** A request of 1,000 scans, or a first page, needed longer than its timeout.
- **Fix:** The uploaders send about 256 KiB in a request, and double the timeout after each one that expires. `read` is not fixed yet: `Client.Read` does not count received bytes as progress.
- **Cost:** More requests for large scans.
- **Tests:** The cases of hang-30.
