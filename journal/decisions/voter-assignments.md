# Voter assignments in the server

## Problem

The server inferred who owned a voter's name. It compared address lists to tell a move from a copy (`relocation.go`), asked peers which addresses had
connected to them (`peer_addresses.go`), and compared incarnations when the archive was unreadable (`recognition.go`). Each rule had two histories with equal
inputs. The open bugs that came from them were loss-342, hang-19, hang-42, hang-220, hang-286 and promise-285. Stored IP addresses had to expire after 30 s
and at a reboot, because a copy could have taken them, which left hang-130 and hang-270.

Raft now has generations and learners. This entry is about what the server adds: the record, the connections, and the operator's command.

## The record

| Option | Result |
|---|---|
| One key for each slot | Three concurrent assignments each count on the other slots' owners, and together leave no majority. Rejected. |
| One key with all slots, written on the condition of its version | Chosen. The replicated state needed no new rule. The case `parallel_replacement_stops_cluster` starts three at once. |
| A file in the data directory with the table, exchanged in handshakes | The first design. A clone's disk could then poison a voter's table with higher generations for ever. Dropped once addresses travelled in the vector. |

The table has the cluster ID, so a restored or forked cluster ignores its parent's. Names are the only part that the vector lacks. A voter reads them from the
checkpoint of the replicated state at its start, and checks a peer's name only while it has the record of that slot's current generation. Otherwise a power cut between
the commit of a rename and the checkpoint would make all voters refuse the renamed one, whose report they need.

## Which process counts

The plan was: accept a process for a slot once a dial of the slot's address has reached it. Each process states a random nonce, so an inbound connection is
matched with the outbound one. Each message is classified when it arrives, so no handshake waits for another, and two voters that start together cannot deadlock.

That rule was not enough. A voter with a stale IP address dials a clone's voter that advertises the same host name. The clone does not count the voter, but
answers it, and the voter had dialed that process, so it would merge the clone's incarnations, which supersede every voter. This was found while porting
`paused_voter_joins_copy_during_dns_outage`, by reading. The rule is now mutual: the process must also have dialed this voter, at any time since its start.
The exception is a message that puts this voter's slot at another address, because that is how a replaced voter learns of its replacement.
That case also passes without the mutual part, so only a unit test pins it. No availability is lost, since the other side already needed its own dial.

A voter's uplink uses the same fact. It dials only a process that is mutually accepted, and compares the nonce in its announcements.
Without that check, the same case stores an acknowledged append in the clone.

| Option for the uplink | Result |
|---|---|
| Forward only to the leader that the replica follows | A voter whose link to the leader is down could no longer forward through another voter. |
| Dial the IP address of the accepted connection | After a pause, the uplink can notice the reset first, and reach the next process there. |
| The nonce in the transport's handshake | v0.3.0 would report a malformed frame instead of the version mismatch. |
| The nonce in the announcement | Chosen. The field existed. |

## Stored IP addresses

With that rule a stale address is harmless, so the addresses moved from the runtime directory to the data directory, and lost their expiry.
Dialing them at once had one more flaw: a clone and its original can each hold the other's address, and would then accept each other although DNS works.
The first lookup therefore has 250 ms before stored addresses are used. A connection whose peer never dials back is also replaced once the name has moved.
With a silent name server, three restarted voters acknowledge an append after about 5 s; before, they had none within 20 s.
Most of that is the timeout for a host name in `--listen`. At first that timeout was 1 s and final, and `slow_dns_binds_former_address` then bound a former address.
It is now 3 s, and a later answer with another address restarts the voter within its process.

## Slots after a rename

Slots keep the order of the sorted names with which the cluster was created. An empty directory cannot derive that order from its `--voters` after a rename.

| Option | Result |
|---|---|
| A `--slot` flag | One more value to get wrong, in every start script |
| Ask the peers before opening the store | A second discovery protocol, and no status while it waits |
| Start in the guessed slot, and restart within the process when a peer states another | Chosen. The restart already existed for checkpoints. |

A peer's statement counts only if it lists this process's name and address, or is the leader's invitation. The first version refused an invited process whose
handshake still showed the guessed slot, and so failed in one of two runs. That handshake is now repeated.

A rename at the same address first hung in the copy: the process owned its slot, so it was no learner and copied nothing, while its peers refused its name.
An invited process now copies in either case.

## The command

`voters assign` repeats one idempotent request, and the leader keeps the invitation for 10 s after the last. A request that continued by itself would have to
survive a change of leader, and an interrupted command with a mistyped address would leave an invitation behind. Any voter takes the request and passes it through
its uplink, so a script need not follow the transfer that precedes the assignment of the leader's own slot.

## The directory ID

`remount_keeps_directory_id` remounts ext4, ext4 without birth times, XFS, btrfs and overlayfs on changing loop devices, and no ID changes. The device number is
therefore not part of the check. A copy by hard links (`cp -al`) keeps the inode and passes, but it also shares the log's files, so it is no copy.
A real reboot was not tested.

## All five voters move at peak load

`quorlog-chaos run move-all-voters --peak --secure` replaces each voter, and then moves each with its disk. Two builds ran alternately on an otherwise idle machine with 32 virtual CPUs.
No run failed an append. "Withheld" is how long those CPUs waited for their host.

| Build | Worst wait, ms | Whole run, s | Withheld, s | Result |
|---|---|---|---|---|
| `c2f42a38` | 1,811; 338; 282 | 45; 38; 37 | 37; 2.3; 0.5 | Three passes |
| `b7bee409`, 15 minutes earlier | 30,779; 855; 362 | 156; 115; 39 | 139; 11; 1.6 | **The first failed:** a gateway did not answer for its status within 60 s |

The failed run and the one of 115 s kept about 23 CPUs busy throughout, and were not traced. The later build has no change that aims at them, so they may recur.

Three later runs of `71b5c792` alone all passed, with no failed append. Their worst waits were 853, 443 and 411 ms, while the host withheld 37, 9 and 7 s.
