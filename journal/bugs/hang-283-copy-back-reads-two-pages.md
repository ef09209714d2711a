# hang-283: A copy back that started inside a Kafka batch read two pages for each record

- **Found by:** An independent model tester.
- **Symptom:** An import of 5,000 duplicates took over 25 s, and one of all 10,000 took 0.5 s.
- **Cause:** Since the fix of wrong-260, a copied record is compared at two possible offsets, and each replaced the one cached page.
- **Fix:** The offset in the cached page is compared first.
- **Cost:** None.
- **Tests:** The case `cut_copy_back_reads_two_pages_for_each_record`.
