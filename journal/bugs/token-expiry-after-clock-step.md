# A cached grant outlived its expiry after a clock step

- **Found by:** An independent model tester.
- **Symptom:** Found by reading, and shown only by a unit test: a token that had been used stayed valid after the wall clock had passed its expiry.
- **Cause:** Only a timer ended the grant, and timers follow neither a clock step nor a suspension of the machine.
- **Fix:** Each authorization compares the expiry with the wall clock. An idle connection closes at its next request, or when the timer fires.
- **Cost:** One more clock reading for each request with an expiring token.
- **Tests:** `TestGrantEndsWhenTheClockStepsPastItsExpiry`.
