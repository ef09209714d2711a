# security-3084: in a full token list, a renewal undid a revocation

An independent model tester found it. The list evicted the expired revocation of a name's newest token. `token renew NAME` then took an older, valid one.

A revocation now stays while its name has an unrevoked token and none that is newer. That keeps few records, because each such name has a listed token already.

Test: `full_token_list_lets_renewal_undo_revocation`.
