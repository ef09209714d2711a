# hang-160: A burst of retrying producers can fail appends (open)

- **Found by:** A developer, while measuring what the fixes cost.
- **Symptom:** In 5 of 18 runs of `overload-burst` at peak load, over 100,000 appends failed, once with v0.2.0. [The runs](../measurements/cost-of-fixes.md) passed their checks of the promises.
- **Cause:** Probably a fall in capacity, since four of the five were on a host that withheld CPU time, and then [hang-230](hang-230-expired-appends-free-the-window.md). Those runs have no trace.
  With all voters on one CPU and a steady capacity of about 25,000 a second, a burst of 40,000 failed no append. When other processes took that CPU, the goodput fell to 0 and stayed there.
- **Fix:** That of hang-230. Voters that were built with the race detector and shared one CPU got 6,000 appends a second for 8 s, over twice their capacity.
  From the burst's end, the gateways acknowledged none without the fix, and 60 to 2,600 a second with it, in two pairs of runs on a busy machine. Two pairs with ordinary voters and a dip of 4 s recovered alike with and without it.
- **What remains:** With that fix, 2 of 5 runs at peak load still failed appends, 39,031 and 1, against none of 5 runs of v0.2.0. [Those runs](../measurements/cost-of-fixes.md#overload-after-the-fix-of-hang-230) were not traced.
  The scenario also fails without any collapse if the capacity falls so far that an append waits 10 s.
- **With stated flow control:** It still occurs. The case `retried_burst_fails_appends` puts the voters on one CPU and three gateways on another, and offers a quarter more than their measured capacity.
  One of four runs on a busy machine failed 4,011 of 494,000 appends, after 610,000 refusals and 495,000 unknown outcomes, at half of the capacity. Its generator sent 2.7 s late, so other work had probably taken CPU time.
- **Cost:** See hang-230.
- **Tests:** That case, and `quorlog-chaos run --peak --enforce-targets overload-burst`, which needs 32 idle cores and fails only now and then. The case of hang-230 shows the collapse every time without its fix.
