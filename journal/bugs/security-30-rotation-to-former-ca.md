# security-30: A rotation back to a former CA revived its certificates

- **Found by:** An independent model tester.
- **Symptom:** After rotations from CA A to B and back to A, a member directory that had leaked under A joined and read the log.
- **Cause:** `prepare` compared the new CA only with the current one, and `finish` forgot the retired one.
- **Fix:** `authority.json` keeps the certificates of retired CAs, and `prepare` checks against them too. A CA that an earlier release retired is not recorded.
- **Cost:** A new field, which earlier releases ignore and drop. A former CA stays refused after its members' certificates have expired.
- **Tests:** `TestRotationRefusesAFormerCA`, in which `prepare` accepts the former CA without the fix.
