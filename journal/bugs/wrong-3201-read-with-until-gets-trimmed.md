# A read with `until` got `trimmed` above the start of the log

- **Found by:** An independent model tester.
- **Symptom:** Just after a trim, a follower answered a lookup by key from offset 155 with "the log starts at offset 4".
- **Cause:** The lookup locates `until` with a read by time. That read resolved a trimmed time to the start that the member knew, then learned a later start, and failed.
- **Fix:** Every read by time continues at the later start.
- **Tests:** The case `read_with_until_gets_trimmed_above_start`.
