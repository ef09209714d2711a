# promise-71: A voter called a healthy peer foreign for good

- **Found by:** An independent model tester.
- **Symptom:** After a voter had moved and a gateway had taken its former address, a restarted voter warned that the moved one "is not part of this cluster".
- **Cause:** Attempts at several addresses run concurrently, and each stored its result. A failure that ended after the success overwrote it, and nothing dials while a connection lasts.
- **Fix:** A connection clears the mismatch, and attempts that end after it store nothing.
- **Cost:** None.
- **Tests:** `healthy_voter_is_reported_as_foreign_after_address_reuse`, which needs the race, and so showed the bug in most runs but not all.
