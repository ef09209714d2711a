# promise-4: An append whose topics alternate is too large (a documented limit)

- **Found by:** An independent model tester.
- **Symptom:** 10,000 events of 400 bytes that alternate between two topics get `too_large`, although the documented size counts no topic.
- **Cause:** The payload repeats a topic's name at each change, and `MaxPayloadBytes` leaves 10 bytes for each event.
- **Fix:** The limit is now documented with the topics' names, and the error names them and the remedy. It cannot be removed. The worst case needs about 6.8 MB. Both released versions reject a batch above `MaxBatchBytes`, 5 MiB, as corrupt, and that includes their Go clients, which no feature level covers. A larger limit would thus turn a clear refusal of one append into a log that those clients cannot read past. A back reference to an earlier topic changes the payload's format, with the same effect on clients of v0.2.0.
  Raising the limit only to `MaxBatchBytes` would need a feature level and larger reservations of memory, and still refuse topic names of over about 90 bytes.
- **Cost:** None.
- **Tests:** `append_within_limits_is_too_large`, which checks the refusal and its remedy.
