# After a move of most voters, a duplicate's address replaced a running voter's

**Found by** an independent model tester. The fix of [loss-37](loss-37-running-gateway-follows-copy.md) caused it.

**Symptom.** Three voters moved in a reboot of all. Later a second process with the name of an unmoved voter ran for 3 s. When that voter became the leader, every member dialed the stopped duplicate.

**Cause.** A relocated voter announced the address of a peer's latest connection while that peer's incarnation had its stored address, which for an unmoved peer is for ever.

**Fix.** That no longer applies to a peer that has connected from its stored address.

**Cost.** None.

**Tests.** The case `duplicate_voter_is_announced_after_move`.
