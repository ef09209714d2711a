# wrong-3112: the busiest topics had wrong rates

- **Found by:** an independent model tester.
- **How it showed:** Topics of one append shared its bytes by event count. Events without a topic were missing, and rates were too low for 5 s after an election.
- **Cause:** `recordSample` did not measure events, `addTotals` dropped the empty name, and the meter averaged over time in which another voter led.
- **Fix:** A sampled append is measured for each run of a topic, which scans it once more. The empty topic is reported. Each term restarts the meter.
- **Test:** `TestTopicsGetTheirOwnBytesAndRatesCoverOnlyTheTerm`
