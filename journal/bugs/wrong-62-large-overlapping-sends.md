# wrong-62: Large overlapping kafkajs sends were stored twice

- **Found by:** An independent model tester.
- **Symptom:** After a lost response, a request with many partitions or large batches stored records twice.
- **Cause and fix:** See [wrong-61](wrong-61-wrong-62-leader-refuses-overlaps.md), which covers this bug too.
- **Tests:** The cases of this ID in `bugs.txt`.
