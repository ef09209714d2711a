# The Go uploader and the erasure example stopped on ordinary input

- **Found by:** An independent model tester.
- **Symptom:** The uploader never passed a scan that its file had twice in a row, and exited during an outage. `erasure.mjs read` failed on a restored cluster.
- **Cause:** A `Producer` refuses the preceding append's ID, a client gives up after its timeout or if it never reached a server, and a restored cluster refuses a later offset without its ID.
- **Fix:** The uploader skips an identical repeat, waits for its first server, and has a timeout of a year. `read` sends the first page's cluster ID.
- **Cost:** None.
- **Tests:** The cases of promise-8.
