# Voters that moved one at a time, or moved back, were taken for a copy

**Found by** an independent model tester. The fix of [loss-37](loss-37-running-gateway-follows-copy.md) caused both bugs.

**Symptoms.** After all voters had moved and returned, a replaced voter's old process was refused as another history and did not retire (promise-110).
If three voters then moved one at a time, a new gateway waited for their old addresses. A running gateway waited too, if it was cut off during three such moves and two reboots (hang-111).

**Cause.** The former addresses kept those to which the voters had returned. A running member distrusted every lone `--join` address that `mayBeNamesake` selects, without asking for former addresses as a new member does.

**Fix.** A voter that finds most voters at former addresses removes the addresses in use from that list. A running member accepts such a `--join` address
if most of its voters follow its leader, and none states one of the member's voter addresses as a former one (see loss-77).

**Cost.** One request to each voter in a search that meets such an address. A running member can again follow a copy at a voter's address if none of the copy's answering voters states former addresses,
as when the copy first ran with v0.2.0 and was then upgraded. A new member already had that limit.

**Tests.** `TestFormerAddressesAreRemovedOnceMostVotersReturn`, `TestVotersWithoutFormerAddressesHaveMovedSingly`, and the cases `new_gateway_waits_after_single_moves`,
`partitioned_gateway_rejects_single_moves` and `returning_voter_is_called_a_copy_after_move`.
