# Empty voters of a copy made the archive record its move too early

An independent model tester ran a copy of three directories, one of them lagging, with two empty voters and the original's `--archive`. `restore` with one of the original's directories returned the copy's events.

**Cause.** The two empty voters and the lagging one were the majority with the lowest start terms, so the move was recorded before the original's last term. The directory reached beyond that term, which passed for proof that it had moved too.

**Fix.** An empty voter's term 0 does not count. A voter that reaches the archive only after the move was recorded stores its start term then, and raises the move if the
[rule](wrong-43-restart-before-archive-hides-move.md) gives a higher term.

**Cost.** One listing of `moves/` for each start of a voter that has moved or was upgraded. The term is still too low until a voter with the original's last term has checked the archive, which each does every 5 s; see [wrong-220](wrong-220-directory-passes-for-moved.md).

**Tests.** `TestRestartAtTheNewAddressesDoesNotRaiseTheMoveTerm`, `TestVoterThatReachesTheArchiveLateRaisesTheMoveTerm`, and the case `empty_voters_of_copy_lower_move_term`.
