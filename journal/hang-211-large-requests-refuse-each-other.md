# Large Produce requests make each other fail (open)

- **Found by:** An independent model tester reported it as a lead, and another model reproduced it.
- **Symptom:** Eight kafkajs producers each resent 15 MB with request IDs to a gateway of 128 MiB. They had 20 failed attempts and needed 54 s on a busy machine. With 60,000 records each, none had succeeded after 60 s, but there the CPU was a limit too.
  Nothing is lost: a send that uses up its retries ends with an error.
- **Cause:** Each request fits an idle gateway, but the parts of several do not. One refused batch, or the eviction of a connection that waits for the leader, makes kafkajs repeat its whole request.
- **Attempt:** Requests in parts waited for memory for up to 30 s, and were not evicted meanwhile. The eight producers then had 1 failed attempt and needed 32 s. That was undone, because it caused the deadlock [hang-310](hang-310-requests-in-parts-deadlock.md), which is worse.
- **Not tried:** A request could wait while it holds nothing, and then reserve the most that any of its parts can need. That is up to seven eighths of the memory, so it would serialize such requests and let one slow client delay all others.
- **Test:** The case `large_kafkajs_sends_refuse_each_other`, which is expected to fail. It passed with the attempt.
