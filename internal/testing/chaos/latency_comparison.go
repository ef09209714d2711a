package chaos

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// figureP99Ratio is the p99 latency of the trial windows, relative to that of the control windows.
const figureP99Ratio = "p99_ratio"

var unchangedP99 = targetAtMost(figureP99Ratio, 1.5)

// window is a part of a run, counted from the start of the load.
type window struct{ start, end time.Duration }

type windowSet []window

func (s *windowSet) contains(elapsed time.Duration) bool {
	return slices.ContainsFunc(*s, func(w window) bool { return elapsed >= w.start && elapsed < w.end })
}

// recordStep returns inner, which then also adds its duration to the set.
func (s *windowSet) recordStep(inner step) step {
	return func(r *run) error {
		start := r.getElapsed(clock.Now())
		defer func() { *s = append(*s, window{start, r.getElapsed(clock.Now())}) }()
		return inner(r)
	}
}

// compareLatency adds figureP99Ratio. Each round has a control window, then trial, and then
// resetSteps, which are not measured. Both sides omit the appends that were first sent to a member
// that had a fault.
//
// The p99 of a window of 2 s is set by one stall of 20 ms, so a short trial needs several rounds.
// A longer trial would instead dilute what the onset of its fault costs.
func compareLatency(roundCount int, controlDuration time.Duration, trial step, resetSteps ...step) step {
	return func(r *run) error {
		var controls, trials windowSet
		r.addMeasurement(func(observed *observations) {
			var faultyNames []string
			for _, interval := range r.result.Faults {
				faultyNames = append(faultyNames, interval.Members...)
			}
			control := observed.timeline.MeasureLatencyWhen(controls.contains, faultyNames)
			measured := observed.timeline.MeasureLatencyWhen(trials.contains, faultyNames)
			r.result.Figures["control_p99_ms"] = Figure(control.P99)
			r.result.Figures["p50_ratio"] = Figure(measured.P50 / control.P50)
			r.result.Figures[figureP99Ratio] = Figure(measured.P99 / control.P99)
		})
		return repeatSteps(roundCount, controls.recordStep(sleepFor(controlDuration)), trials.recordStep(trial), composeSteps(resetSteps...))(r)
	}
}
