# `tail` ignored `--until` with a new cursor, and SIGTERM on a full pipe

- **Found by:** An independent model tester.
- **Symptom:** `tail --cursor NEW --since FUTURE --until LATER` never ended on an idle log. `read` and `tail` needed a second signal while their consumer did not read.
- **Cause:** `openCursor` waited for an event at or after `--since`. A write to a full pipe cannot be interrupted.
- **Fix:** `openCursor` waits for the time and not for an event. `writeLines` stops 500 ms after a signal. Its first version abandoned a whole page's write, and another independent model tester showed that a slow consumer then got a cut event with exit code 0. It now writes whole events in atomic chunks of 4 KiB. A longer event gets 5 s more, and then an error that says so, for which `--cursor` also waits.
- **Cost:** One write for each 4 KiB, unless the output is a file.
- **Tests:** `TestSignalEndsAWriteToAFullPipeBetweenEventsOrSaysThatItDidNot` and the cases of hang-31.
