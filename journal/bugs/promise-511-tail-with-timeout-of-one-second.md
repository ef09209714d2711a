# promise-511: A tail with a timeout of 1 s exits beside silent voters (open)

- **Found by:** An independent model tester.
- **Symptom:** [promise-284](promise-284-short-timeout-beside-silent-voters.md) remains with `--timeout 1s`. With 2 s the tail waits.
- **Cause:** Probably the doubling delay between dials: three silent voters take 1,050 ms before a fourth member is dialled.
- **Fix:** None was tried. Shortening that delay near a deadline would make all clients dial more members at once in an outage.
- **Cost:** None.
- **Tests:** The case `key_tail_with_timeout_of_one_second_exits`, which is expected to fail.
