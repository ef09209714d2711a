# hang-3100, hang-3107, hang-3108: a backlog costs far more than the fault that caused it

These bugs are open, and not traced. Independent model testers measured them at `26864944`, before the [read gate](../decisions/read-gate.md), and nobody has repeated that since.
None has a case, because each needed separate machines or a whole one. `retried_burst_fails_appends` shows the related hang-160.

| Bug | Observation |
|---|---|
| hang-3100 | At 350,000 appends a second on separate machines, a leader's pause of 0.9 s made appends wait 8.4 s, and an outage of 3 s made them wait 24 s. |
| hang-3107 | At 70,000 a second, after three pauses of 900 ms, over 1% of the appends waited 16 to 30 s for the rest of the run, beside idle CPUs. It occurred in one of three runs, while the hypervisor withheld 2 to 3 cores. The load had Go clients with bursts, deadlines of 750 ms and retries. |
| hang-3108 | When thousands of retrying Go clients and their gateways ran out of CPU time after a lost zone or an outage, goodput fell as low as 74,000 a second, and 0.2 to 1.1 million appends were never acknowledged. |
