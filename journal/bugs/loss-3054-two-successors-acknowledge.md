# loss-3054: two successors acknowledge

- **Found by:** An independent model tester.
- **How it showed:** Two sites that were created at the same moment both acknowledged offset 5.
- **Cause:** A successor served before it had written its record and looked for a sibling's.
- **Fix:** It does both before its first write; see [the decision](../decisions/one-successor.md).
- **Tests:** `concurrent_successors_acknowledge_one_offset_twice`, `TestAtMostOneOfTwoSuccessorsCompletes`.
