# A rolling switch to host names was recorded as a move

An independent model tester replaced the IP addresses in `--voters` with host names, one voter at a time. A later `restore` asked whether a copy had run, and offered to discard acknowledged events.

**Cause.** A voter compared the archive's registrations only with its own `--voters`, in which all addresses had changed. So no voter ever registered its new address.

**Fix.** A peer that this process has admitted at its registered address also shows that the voters have not all moved. A copy admits no such peer. A voter that finds a move repeats its registration
with each probe, because that peer may connect later. The [rule for the move's term](wrong-43-restart-before-archive-hides-move.md) is unchanged.

A copy in another network could keep the original's `--advertise` and change only `--voters`. A voter whose own two addresses differ therefore counts its peers only at the start that changes `--voters`, and only with a marker.

**What remains.** If the archive is down during the whole switch, and the last voter to restart uploads before another has registered, the move is still recorded ([promise-220](promise-220-switch-during-archive-outage.md)). The printed `--prefer` keeps all events.

**Cost.** Between a real move and its first upload, each voter reads the registrations and writes its start term every 5 s.

**Tests.** `TestRollingChangeOfAllAddressesIsNoMove`, and the case `restore_asks_about_move_after_switch_to_host_names`.
