# Wire versions and the feature level

## The problem

v0.1.0 closes a connection whose hello has any version but 1, and reads bytes after the token as a rejection. Its voters ignore a state
write with an unknown key prefix. So the first new frame would have ended rolling upgrades, and the first new record would have made
old and new voters derive different states without an error. Reading `decodeHello` and `Machine.Apply` showed both. The released binary cannot be changed.

## Where the version range goes

| Option | Added round trips | Why not |
|---|---|---|
| Dial with version 2, and again with 1 | 2 to an old member, 3 with TLS | Every redial during an upgrade pays it, and voters redial during elections |
| The server states its range, and the dialer confirms in a second frame | 0 for the dialer | The uplink's server sends first, and cannot tell a slow confirmation from none |
| ALPN | 0 | Needs a second mechanism without TLS |
| **A field that v0.1.0 ignores** | 0 | Chosen |

No one field is always ignored. A TLS client's token is checked, but its name is discarded; all other tokens are discarded. The maximum
version goes in whichever is free. The existing version byte became the minimum, so v0.1.0 still reports a later minimum correctly.

## Where the level goes

| Option | Result |
|---|---|
| A key in the replicated state | An old voter stores and ignores the record, and can lead with it. An old follower notices nothing. |
| A field of Raft's hard state | Needs its own rule for agreement, and is not in the archive |
| A field of `event.Tip` | Tips are compared, and encoded in formats of version 1 |
| **The version byte of a batch** | Chosen. v0.1.0 already refuses such a batch as newer rather than damaged. Raft, the archive and a restore carry it with no new code. |

A new cluster's first batch has the level, so no append waits for a second commit. A restarted voter knows the level only from its checkpoint until it has
replayed its log. Below the highest level it therefore does not campaign before the replay ends; otherwise a new leader could sequence by the rules of level 1
after level 2.

## When it rises

Waiting only for voters is safe, but an operator who upgrades voters first would then lose every gateway at once. The leader also waits for the members
that are connected to it, and for 5 s, which exceeds an uplink's longest redial delay of 4 s. That delay protects availability only. The cost is that
one forgotten gateway holds the level, so `status` names it.

At level 2, version 1 members are refused in the handshake. If they were not, an old follower would stall at the new batch and still report that it is ready, and an old
voter with an empty disk could take over a name. v0.1.0 logs no failed dial of an uplink or a feed, but it logs a failed gossip exchange with the rejection's text.

## A wrong guess

We assumed that only members parse batches. Native clients do too: a page is the log's batches, with their checksum chain. The first run of the upgrade test
showed it in all three orders: the released `bench` never finished, because its readers could not pass the batch that raised the level. Every test with
one release had passed.

Rewriting that batch for old clients would break the chain that they verify. Making it a version 1 batch would let an old voter accept it. Members
now end an old client's page before it and start the next after it, which works because it has no events.
