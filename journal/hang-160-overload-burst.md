# hang-160: A burst of retrying producers can fail appends (open)

- **Found by:** A developer, while measuring what the fixes cost.
- **Symptom:** In 5 of 18 runs of `overload-burst` at peak load, over 100,000 appends failed, once with v0.2.0. [The runs](cost-of-fixes.md) passed their checks of the promises.
- **Cause:** Not traced. Four of the five were on a host that withheld CPU time, so the capacity that the scenario measured first may have fallen.
- **Fix:** None was attempted.
- **Cost:** None.
- **Tests:** `quorlog-chaos run --peak --enforce-targets overload-burst`, which needs 32 idle cores and fails only now and then. There is no case.
