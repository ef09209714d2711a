# hang-281: The parallel reads of a key starve its first batch on a slow link (open)

- **Found by:** An independent model tester.
- **Symptom:** At 2 Mbit/s, a gateway answered every page with 503 although one batch takes a second.
- **Cause:** From reading: a page needs its first span, which shares the link with up to 15 others, and all are cancelled at the deadline.
- **Fix:** None was attempted. Reading the first span alone would add a round trip to every lookup.
- **Cost:** None.
- **Tests:** `parallel_key_reads_starve_on_slow_link`, which is expected to fail.
