# A member sent the successors of an append that it had refused

- **Found by:** An independent model tester.
- **Symptom:** A `Producer` above the client window stalled for 4.5 s again and again, on a healthy cluster.
- **Cause:** The gateway refused the oldest queued appends of the chain, and sent the later ones. The leader held those until their deadlines. They filled the client's window, behind which the resent appends waited.
- **Fix:** A member remembers the first append of each chain that it refuses unsent: as late, at its deadline, or for lack of memory. It refuses later ones as they leave the queue, until that append is resent or known to be settled.
  Refusing all queued appends together would have missed those still on their way from the client.
- **Second cause:** The case still failed once in CI at `7103dfd8`, with a gap of 3.7 s and 65 `predecessor_missing`. The first resent append closed the whole gap.
  A `Producer` that had read only some refusals resent those, and then sent new appends, which the leader held for the others. Random pauses of 2 to 30 ms of the client and the gateway gave the same symptom in 1 of 6 runs.
- **Second fix:** The gap spans all refused appends, and each resent one removes only itself. The case then passed 32 runs on busy CPUs, and 6 with the pauses.
- **Receipts:** One run had 175,885 receipts, of which the gateway stored 2,367. A pause of the gateway reproduces that: the client moves to a voter, which has the default window.
  Every receipt matched the log, and the case now checks that. A `Producer` does not use the client's late receipts.
- **Cost:** Such successors get `overloaded` at once, where they got `predecessor_missing` at their deadlines. None of them was sent.
  If an append inside the span was sent after all, its successors are refused until it is acknowledged.
  Resends must come in sequence order, which those of Kafka producers with `acks=0` did not: see [loss-480](loss-480-unordered-resends-behind-a-chain-gap.md).
- **Tests:** `TestSuccessorsOfAnUnsentAppendAreRefusedUntilItIsResent`, `TestNewAppendIsRefusedUntilAllUnsentPredecessorsAreResent`, and the case `producer_above_client_window_stalls`.
