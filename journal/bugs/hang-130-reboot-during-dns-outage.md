# A voter that reboots during a DNS outage waits for its end

This is the open rest of hang-22, which an independent model tester found.

**Cause.** The voters' last IP addresses are in the runtime directory, and count only in the same boot.

**Attempt.** Storing them in the data directory ended the wait, but let a copy of the cluster reach the original (wrong-130). After a reboot, a disk does not show whether it is a copy, so that was undone.

**Test.** The case `rebooted_voter_waits_for_dns`, which is expected to fail.
