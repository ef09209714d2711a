# A restart of a copy's lagging voter hid the move from restore

An independent model tester restarted a copy's lagging voter before the copy's first append. `restore` returned the copy's 20 events after the original's 40, without asking.
The fix of [loss-32](loss-32-move-recorded-too-early.md) had caused this.

**Cause.** The uploader ignored start terms below the last archived term, as those of an earlier copy. The lagging voter's second start, in the copy's own term, then counted as its first, so that term passed for the original's.

**Fix.** Such terms are ignored only if every voter that has started has one, and those are a majority. The move has the highest first term of the majority with the lowest ones,
so a minority that restarted before it reached the archive does not raise it either.

**Cost.** None. [wrong-43](wrong-43-restart-before-archive-hides-move.md) remains.

**Tests.** `TestRestartAtTheNewAddressesDoesNotRaiseTheMoveTerm`, and the case `restarted_lagging_voter_of_copy_hides_move`.
