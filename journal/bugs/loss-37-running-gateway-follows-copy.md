# A running gateway follows a copy at one voter's address

**Found by** an independent model tester. v0.2.0 has it too.

**Symptom.** The voters stopped for a cold copy, and one of the copy's voters got its namesake's address. A gateway that had kept running followed the copy, and appended there after production had resumed.

**Cause.** `checkFirstLeader` applied only to the first leader, and not on voters. The copy holds the gateway's anchor, so its announcement looked like a move of four voters.
Addresses cannot tell the two apart, so each earlier rule on addresses traded a loss (loss-24, loss-38) for a hang (hang-44, hang-45).

## Design

| Evidence | What it shows |
|---|---|
| Cluster ID, anchor | Another cluster, or a copy that lacks a known batch. They pass the copy of an idle cluster. |
| Most voters at known addresses | The same cluster |
| A voter that has stayed verified | The same cluster. A marker is never copied, so each voter of a copy recovers with a new incarnation. This evidence was unused. |
| The voters' former addresses | That these voters may be a copy, and where its original would run. This evidence was not stored. |
| The answers of `--join` | Which cluster the operator means |

**The rule.** A member follows voters that mostly have other addresses than it expects only if one of them has stayed verified, or `--join` leads to them. Otherwise it waits and says why.
A running member expects the stated addresses. A new one expects those in `--join`, as far as the voters state them as former ones.

| Situation | Result |
|---|---|
| First start, restart, reboot, restore, rolling upgrade, voters moved one at a time | No contradiction: serves |
| A minority of `--join` is down | Serves at once |
| A majority of `--join` is down, and those are voters | Serves after 3 s |
| The same, and those are gateways, aliases or long replaced voters | Serves after 3 s, once the voters have a leader |
| One address of a load balancer or in DNS; a single voter | That address is a majority: serves |
| 600 gateways start at once | No further request, unless most of `--join` is unknown to the voters: then one to each voter |
| Most voters moved at once, and one stayed verified (hang-44, hang-45) | Serves |
| Most voters moved at once, and most of `--join` follows them | Serves |
| Most voters moved at once, none stayed verified, and most of `--join` has the former addresses | **Waits**, until a restart with the new addresses |
| A copy at one or two voters' addresses (loss-24, loss-37, loss-38) | Waits for production |
| Only a copy's address answers, and production is where it was copied | Waits for production |
| The same, and the copy does not know production's addresses | Joins the copy: [loss-25](loss-25-wrong-31-provisional-selection.md) |

The row in bold and the two after it show the member the same messages, so no rule can serve in one and wait in the others.

**Fix.** A verified voter announces its incarnation's nonce, and `checkAnnouncedVoters` applies the rule to every leader, on every role. Three other paths to the same copy are closed:

- A lone `--join` address no longer confirms a move if it is a voter at its stated address (`mayBeNamesake`), unless [its voters moved one at a time](hang-111-promise-110-single-moves.md).
- The copy's voter announces its peers' new addresses before their fences, so that it cannot appear to move them one at a time.
- The status omits the rejected voter, so that the commands do not use it.

**Cost.** The wait in bold, where v0.2.0 served. An announcement has 8 more bytes, from wire version 3. With voters of v0.2.0, only `--join` confirms such a move.

**Tests.** `TestVoterWithNewIncarnationConfirmsNoMove`, `TestVoterIgnoresLeaderOfCopyAtAPeersAddress`, `TestSeedAtAStatedAddressMayBeANamesake`, and the case `running_gateway_follows_copy_at_address_of_stopped_voter`.

**Voters of v0.2.0 still show it.** Beside a current copy at a stopped voter's address, they answered leader reads with `no_quorum`, also after the copy had stopped, while appends and follower reads succeeded.
Their logs show that the uplink disputed the leadership of a voter that had never led the original, so it had evidently adopted the copy's higher term. A restart of a voter ended that for it, and current voters are not affected.
