# security-3085: `token renew NAME` dropped a quota

An independent model tester found it. The command needs an ID if a name's tokens differ in their permissions. It compared `Limits`, and the quota is a separate field. It now compares that too; the claims have no other permission.

Tests: `renewal_by_name_drops_quota`, `TestSelectNewestNeedsEqualPermissions`.
