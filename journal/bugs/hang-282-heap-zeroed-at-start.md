# hang-282: Some starts of a voter zeroed 1 GiB

- **Found by:** An independent model tester.
- **Symptom:** A voter was silent for 1 to 6 s before its first log line, in about one start of 100, or one of 20 on busy CPUs.
- **Cause:** The runtime zeroes all of an allocation that starts on a used page. The ballast's allocation started a collection, which evidently could leave such a page before the range that gets the advice for huge pages.
- **Fix:** No collection runs between the two allocations. Five series of starts each failed within 42 before the fix, and none of 1,076 starts after it.
- **Cost:** None.
- **Tests:** The case `voter_zeroes_one_gibibyte_at_start`. It is statistical, and runs only by name.
