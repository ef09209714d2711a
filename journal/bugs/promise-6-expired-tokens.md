# Expired tokens made no room

- **Found by:** An independent model tester.
- **Symptom:** `token create` failed on a list that was full of expired tokens.
- **Cause:** Every record was kept for 24 hours after its expiry, although only a revocation needs that.
- **Fix:** A record that is not revoked is obsolete once the voter's clock and the log's time have both reached its expiry. The deletion is conditional on its version, so it cannot remove a concurrent revocation.
- **Cost:** None. A revoked token still makes room only 24 hours after its expiry.
- **Tests:** `TestUnrevokedRecordIsObsoleteAtItsExpiry`, and the case `expired_tokens_make_no_room`, which now waits for feature level 2 or higher.
