# security-412 and security-502: `token renew NAME` takes the newest token

**Problem.** A scheduled renewal by name undid a revocation in four ways, each found by an independent model tester:
[security-340](security-340-renewal-by-name.md), [security-341](security-341-renewal-of-a-removed-key.md), a second rotation of the token key (security-412), and
a permanent token of a removed key ([security-502](security-502-renewal-beside-permanent-token-of-removed-key.md)). Records had no order, so
`validateRenewal` and `validateKeyChange` inferred one from expiries and key IDs. A list in which the older token is revoked, which is ordinary, can
look the same as one in which the newer is.

| Option | Result |
|---|---|
| Give the command the keys that members still trust | A third guess. Not built. |
| A creation time in the claims | Depends on the administrator's clock, and needs a token version that v0.3.0 refuses. |
| The batch index in every record | The index is unknown before the write commits. |
| The entry's version, which a revocation copies into the record | Chosen. An unrevoked entry is written once, so its version is its creation index, also in the data of every release. |

The newest token of the name decides, and both functions are deleted.

**Where the index is missing,** a record counts as created at its revocation. That errs towards a refusal, and one renewal by ID ends it.
Requiring an ID while any such record exists would have lasted until the next key rotation. The index is omitted:

- below feature level 4, because a member of v0.3.0 skips a record that it cannot decode, and would keep accepting the token;
- if the list is full, so that a revocation still always fits;
- by `restore`, because an index of another history orders nothing.

A full list now deletes its oldest obsolete record first. Deleting a revocation before its expired predecessor would make that the newest.

**Limit.** In a full list, a revoked token is deleted 24 hours after its expiry or when its key is removed. An older token of the name that is still valid is then the newest.

**Tests.** `TestSelectNewestOrdersByCreation`, the `renewal_*` cases, `renewal_without_validity_revives_revoked_name@next_rotation`, and
`credentials_of_previous_release_survive_upgrade_and_rotation`.
