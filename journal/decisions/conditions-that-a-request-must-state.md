# A request states the condition that only its sender knows

Four wrong answers of the HTTP API (limit-1, limit-2, limit-4, wrong-720) had one cause: the member accepted a request that lacked a fact, or ignored one, and guessed. For each we first looked for a fix that breaks no program.

## A follower page that shrinks (limit-1)

`consistency=follower` switched off the confirmation of a short page, so a partitioned follower showed 10 events to a reader that had seen 20.

| Option | Verdict |
|---|---|
| Mark the page with `end_unconfirmed` | [Built earlier](../bugs/limit-1-unconfirmed-end-of-a-page.md). A program that does not know the field is still misled. |
| Refuse `consistency=follower` without `min_end_offset` | Complete, but breaks every such reader on a healthy cluster. |
| Confirm the end unless the reader has sent `min_end_offset` | Chosen, and as complete. It fails only where the answer could be wrong. It costs such a reader one round trip to the leader for each short page, as the default already did. |

## A delayed cursor write (limit-2)

| Option | Why it is not complete |
|---|---|
| A write without a version may only move forward | A delayed 8 still overwrites a later 5, and then skips events. A delayed write also undoes a rewind or a deletion. |
| The same, and refuse it after any rewind | The first example remains, and the program breaks during the incident that needed the rewind. |
| Refuse it if its connection is older than the cursor's last write | A proxy opens its connection after the delay. |
| Answer with a redirect that has the version | Complete, but curl and Python's library do not follow it, so they break in a less clear way. |

Any write without a condition that the member accepts may be the delayed one. So each needs `if_version`, or gets 428. The versioned form works with v0.3.0 too, so programs can change before the upgrade.
`if_version=any` remains for scripts and operators, with the earlier check of the time in the socket.

## A dependent in another request (limit-4)

`after` named an ID and no content, so a payout was stored although its sender's settlement had conflicted. [The earlier entry](../bugs/limit-4-dependent-in-separate-request.md) proves that the cluster gets the same bytes when the payout must be stored.

| Option | Verdict |
|---|---|
| Remember conflicts, and refuse their dependents | The payout can arrive before the conflicting settlement. It also refuses the winner's payout. |
| `after_sha256` | Needs a canonical form of events that each language reproduces, a new field on every hop, and a read of the predecessor by the leader. |
| Only tell senders to repeat the predecessor's line | That line would be stored without its own condition, ahead of a pending request. |
| `after` names only lines of its request. A line with `expect_stored` repeats an append without storing it, and `after_any` keeps the old meaning. | Chosen. The member waits until the ID has committed, and then sends the line as an ordinary duplicate. The leader and the protocols are unchanged. |

An upload keeps the hashes of its last 100,000 IDs, which is 800 KB. All IDs would take 10 MB of a small gateway for an upload that has no `after` at all.
The Go calls had only the weak meaning, so they are now `AppendAfterAny` and `ProducerConfig.AfterAny`, and the compiler asks each caller. Clients that were built with v0.3.0 keep it under the old names.
The price is that the depot examples of earlier releases, which named the previous request's last line, stop at their second request.

## Conditional headers (wrong-720)

Only cursors refused `If-Match`. The check is now in the dispatch of every route. The fast path needed no change, because it leaves any request with an unknown header to `net/http`, and a test now pins that.
A read with a cache's validator is still served: without an entity tag or a modification time, the whole response is what that condition asks for.
