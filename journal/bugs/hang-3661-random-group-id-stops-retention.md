# hang-3661: groups with random IDs stopped the retention

- **Found by:** an independent model tester.
- **Symptom:** `cache_5b2c90d1_reader` and `monitor-529013dc`, running without commits, stopped the retention with a warning.
- **Cause:** The fix of loss-3700 did not end a word at `_`. It also requires two changes between letters and numerals, which the manual did not say.
- **Fix:** An underscore separates words. The second rule stays and is documented: `529013dc` has the form of `2027feed`, and a wrong match removes unread records.
- **Tests:** kafka/group_with_random_id_stops_retention, `TestOnlyRandomGroupIDsAreIgnoredByTheRetention`.
