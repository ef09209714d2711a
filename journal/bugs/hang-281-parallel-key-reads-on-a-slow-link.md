# hang-281: The parallel reads of a key starve its first batch on a slow link

- **Found by:** An independent model tester.
- **Symptom:** At 2 Mbit/s, a gateway answered every page with 503 although one batch takes a second.
- **Cause:** A page needs its first span, which shares the link with up to 15 others, and all are cancelled at the deadline. Each retry started in the same way.
- **Fix:** A member remembers for a minute each key whose parallel reads failed after a second or more, and reads one span of that key at a time. Lookups that have not failed are unchanged.
  Reading the first span alone would add a round trip to every lookup, and cancelling the other spans early would slow down lookups that succeed.
- **Cost:** On such a link, one request a minute still fails for each key and member. A key whose lookup failed slowly for another reason, such as an archive outage, is read more slowly for a minute.
  The cache has 256 entries, so a key can evict another, whose next request then fails again.
- **Tests:** `TestRetriedLookupProgressesOnASlowLink`, and the case `parallel_key_reads_starve_on_slow_link`. The case needs 32 of its 40 s on an idle machine, so it runs only by name.
