# Large Produce requests made each other fail

- **Found by:** An independent model tester reported it as a lead, and another model reproduced it.
- **Symptom:** Eight kafkajs producers each resent 15 MB with request IDs to a gateway of 128 MiB. They had 20 failed attempts and needed 54 s on a busy machine.
- **Cause:** Each request fits an idle gateway, but the parts of several do not. One refused batch, or the eviction of a connection that waits for the leader, makes kafkajs repeat its whole request.
- **First attempt:** Requests in parts waited for memory for up to 30 s. That caused the deadlock [hang-310](hang-310-requests-in-parts-deadlock.md), and was undone.
- **Rejected:** A queue in which a request reserves its worst case, or a ticket for the right to wait. Either is held while the request is read, so one slow client delays all others.
- **Fix:** A request that finds no memory ends its part there, whatever its size, and waits with no batch in hand. Reading leaves an eighth of the memory free.
  Only the appends of a batch that fit that eighth may wait while the request holds batches, and the request first finishes its started ones. Some waiter can therefore always proceed.
  A connection whose batches wait for the leader is not evicted: that freed no memory anyway, because the forwarder has the appends.
- **Not covered:** A batch whose appends need over an eighth of the memory, such as 8,000 records with request IDs on a gateway of 128 MiB, is still refused while others use it.
- **Tests:** The case `large_kafkajs_sends_refuse_each_other`, `TestRequestsThatExceedTheMemoryTogetherWaitForEachOther`, and those of hang-310, unchanged.
