# security-412: `token renew NAME` undoes a revocation after a second rotation (open)

- **Found by:** An independent model tester. It is what the fix of security-341 leaves.
- **Symptom:** A name's only working token was revoked after one rotation. After the next `activate`, a renewal by name issued a working token.
- **Cause:** Neither the revoked token nor the unrevoked one of the removed key has the signing key, and records have no creation time.
- **Considered:** The list looks the same if the older token is the revoked one, which is ordinary, so a refusal would stop regular renewals. The command would need the keys that members still trust. That was not tried.
- **Tests:** `next_rotation_revives_revoked_name`, which is expected to fail.
