# Explicit creation, and a pinned cluster ID

## The problem

Two decisions were inferred. Five empty voters took their emptiness for a first start, and a gateway took the cluster of most of its `--join` addresses for its own.
Each inference has two histories with equal inputs, so every fix left a narrower bug:

| Bug | Inputs that were equal |
|---|---|
| loss-36 | A first start, and a single voter that starts before its disk and its archive are mounted |
| loss-25, loss-29, wrong-31 | The only answering address is production's, or it is a copy's that knows none of production's addresses |
| hang-220, hang-286 | Most voters have moved and rebooted, or a copy has started |
| hang-95 | A client cannot compare a batch because the archive is down, or because the server is in a copy |
| wrong-41 | A restore that is the first, and one after a successor that left no trace |

The guesses had grown to about 1,300 lines outside the voters: seed voting with minorities and reviews, former addresses, a comparison with a majority when the archive
is unreadable, a leader hash in every feed, and three checks in the Go client.

## The decision

`quorlog cluster create` releases a hold in each running voter, and is stored nowhere. Followers and gateways require the ID. With replicated assignments a copy elects no leader,
so an equal ID implies one history, and all of the above is deleted. Checksum comparisons stay, because one disk of a clone or a rollback of all voters keeps the ID.

| Choice | Alternatives | Reason |
|---|---|---|
| The command goes to running processes | A `format` step on each host; a flag of `serve` | A start script would repeat either on a wiped disk. |
| The CLI sends the order to each voter | One voter relays it | Each voter checks its own archive and pin, and its refusal reaches the operator. A voter of v0.3.0 needs no order, and states no `awaits_creation`. |
| A repeat prints the existing ID, and exits 0 | An error | The first answer may have been lost. A note on standard error tells the two apart. |
| The signing key authenticates it | The admin token alone | An empty voter has no list of revocations. `recover` already has this path. |
| A member asks others where the voters are, and has one table | Dialing stated, suggested and gossiped addresses in turn, as before | A replaced voter that still runs accepts connections and never names a leader, so a member that rotates only after failed dials would stay with it. |
| Only a member that follows a leader raises a generation | Any statement | A clone's disk can have a higher generation at an old address, which would then win for ever. |
| A restored ID encodes offset 0, and 3 bytes of its log's checksum | Keeping the lowest known restore offset | No voter knows all successors. The checksum replaces the offset in the test of whether a running cluster started from a restored directory. |

## What went wrong on the way

- The harnesses first waited for `/v1/status` before they ran the command. In a secure cluster that needs a quorum, so they waited for ever; they now wait for `/healthz`.
- The Python harness at first created a cluster whenever all voters were empty. That would have answered the question of loss-36 for the product. It now does so only at the first start and after a restore.
- The command first reached voters only at their advertised addresses. A case with a hosts file for each voter failed, and so would a Kubernetes operator's machine. It now also matches the names at `--servers`.
- A copy's voter has stored the original's addresses. A gateway that was copied with production's ID, and had only the copy in `--join`, would have been led to production. A voter that is not at its slot's address now states no voters.
- Gateways now ask for the voters after the election, which filled the voters' discovery cache for a second with a sample that lacked them. A client that connected then knew no gateway, and
  `tail_exits_beside_restarted_members` failed. An incomplete sample is now kept for 50 ms.
- `TestVoterWithOtherHistoryCannotContaminateEmptyVoter` failed once in CI. A wiped voter takes the slots' addresses from any peer until it has a cluster, and the last statement
  came from a voter on another cluster's disk. Only a change of the replicated state replaced that table, which the voter could not fetch from those addresses. It now drops another
  cluster's table when it adopts an ID. The window is a few milliseconds, so no test forces it.

## Costs

- Scripts need one more command, and every follower and gateway one more setting.
- After a restore, a franz-go consumer that keeps running returns to offset 0 instead of the restore's end.
- For v0.3.0, feeds still send the leader hash, relays still state it, and discovery lists the voters below feature level 4. Above it the list is omitted, because a client of that release
  refuses a server whose voters have mostly moved.
- A copy that already ran with v0.3.0 shares the original's ID, and seed voting no longer separates the two. The upgrade notes tell operators to fork it.
