# Intact voters can be taken for a copy's

**Found by** an independent model tester. It is open.

D and E miss an election, C is rolled back across it, and all reboot. A and B then hold what two directories from a copy of A, B and C would hold, beside three intact voters. Both histories have at most
two lost disks. Resuming by itself would put a copy's events into the second one's log, so A and B ask for `--take-over`.

Addresses or a host identity would tell the two apart only if no copy ever runs at the same addresses or on the same hosts, and a rehearsal does both. That would trade a wait for a wrong answer, so it was not written.
The simulator's progress check therefore still grants this attestation. It no longer grants the takeover of a name in a run that had no lost disk and no second machine.
