# hang-3115: a token with a quota was created during an upgrade

**Found by** an independent model tester. Gateways of v0.3.0 ignored the quota, and upgraded ones refused all the token's appends.

**Cause.** The voter checks the feature level, and one of v0.3.0 has no such check.

**Fix.** The command sends no token that needs level 4 on a connection of wire version 3. Revocations still pass.

**Test:** `quota_token_is_created_during_upgrade`.
