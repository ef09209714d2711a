# wrong-3114: `status` named no member to upgrade

**Found by** an independent model tester, who upgraded in the documented order and left out a gateway.

**Cause.** Only the leader named older members, and it is upgraded last.

**Fix.** An upgraded voter names them while its leader is older. Before any voter is upgraded, the command names the voters itself.

**Test:** `status_names_no_member_to_upgrade`.
