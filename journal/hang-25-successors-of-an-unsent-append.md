# A member sent the successors of an append that it had refused

- **Found by:** An independent model tester.
- **Symptom:** A `Producer` above the client window stalled for 4.5 s again and again, on a healthy cluster.
- **Cause:** The gateway refused the oldest queued appends of the chain, and sent the later ones. The leader held those until their deadlines. They filled the client's window, behind which the resent appends waited.
- **Fix:** A member remembers the first append of each chain that it refuses unsent: as late, at its deadline, or for lack of memory. It refuses later ones as they leave the queue, until that append is resent or known to be settled.
  Refusing all queued appends together would have missed those still on their way from the client.
- **What remains:** The case failed once in CI at `7103dfd8`, with one gap of 3.7 s and 65 `predecessor_missing`, and passed 12 runs afterwards. The cause was not traced, so the bug is open again.
- **Cost:** Such successors get `overloaded` at once, where they got `predecessor_missing` at their deadlines. None of them was sent.
- **Tests:** `TestSuccessorsOfAnUnsentAppendAreRefusedUntilItIsResent`, and the case `producer_above_client_window_stalls`.
