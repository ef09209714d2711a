# hang-3102: an upload under a quota never finished behind a proxy

- **Found by:** an independent model tester.
- **How it showed:** nginx ended each upload of `depot.py` after its read timeout, and each retry spent that time on the lines that were already stored.
- **Cause:** A permit precedes the append, and nothing returned it if the append stored nothing.
- **Fix:** Duplicates and refusals are refunded, Kafka's too; `decisions/quotas.md` has the design. The example is unchanged.
- **Test:** `depot_example_never_finishes_under_quota_behind_nginx`, and `turns_test.go` in `write/throttle`
