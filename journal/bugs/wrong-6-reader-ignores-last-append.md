# A Go client read a copy's event at the offset of its own receipt

**Found by** an independent model tester.

**Symptom.** A client appended to production, and then tailed through a configured follower of a copy that had no leader. It got the copy's event at its receipt's offset.

**Cause.** A follower read compared only the highest batch that the client had read. The last append was looked up only if the server named another leader.
A connection that was verified before the append was not verified again, for leader reads and cursor writes either.

**Fix.** Before a follower read or a tail, the client reads the event at its last append's offset from that server, and compares the request ID. That needs no leader.
It repeats the check of a connection once, with an append that is newer than the connection. A running tail compares the event when it reaches that offset.
If the event cannot be read, as from an archive that is down, the leader confirms the append. A token that is limited to topics gets no event, so the client compares the voters' addresses.

**Cost.** A client that appends and reads makes up to two more requests for each connection. Its tail, like its reads, needs a server that has its last append.

**Tests.** `TestReadAfterAnAppendReturnsNoEventOfACopy`, `TestRunningTailReturnsNoEventOfACopyAtTheOffsetOfAReceipt`, and the case `go_client_tails_copy_after_append`.
