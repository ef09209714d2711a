package chaos

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

const (
	// figureAddedWait is figureWorstWait minus that of the control window.
	figureAddedWait = "added_wait_ms"
	figureP99       = "p99_ms"
	// figureSlowSeconds is figureSlowAppends as seconds of the load, so that its target holds at any rate.
	figureSlowSeconds = "slow_load_seconds"
	// figureHedged is the share of the Go clients' appends that got a second copy.
	figureHedged = "hedged_percent"
	figureMoves  = "client_move_count"
	figureDials  = "client_dial_count"
	// figureRecovery is the time until the last append that a late gateway's producers waited the delay for.
	figureRecovery = "producer_move_ms"
	// figureAddedLag is the rise of the worst lag, at the readers of the followers without a fault.
	figureAddedLag = "added_follower_lag_ms"
	// figureTailLag is the worst lag of a Go client that tails the follower with the fault.
	figureTailLag = "client_tail_lag_ms"

	// settledPrefix names the figures of the time after the cluster should have adapted to a fault.
	settledPrefix = "settled_"
	// firstPrefix names the figures of the first of several faults.
	firstPrefix = "first_"
)

// addPhaseMeasurement runs phase, and later passes its window to measure.
func addPhaseMeasurement(phase step, measure func(*run, *observations, window)) step {
	return func(r *run) error {
		var phases windowSet
		err := phases.recordStep(phase)(r)
		r.addMeasurement(func(observed *observations) { measure(r, observed, phases[0]) })
		return err
	}
}

// measurePhase compares the appends that arrive during steps with those of the control window.
func measurePhase(prefix string, steps ...step) step {
	return addPhaseMeasurement(composeSteps(steps...), func(r *run, observed *observations, phase window) {
		figures := r.result.Figures
		control, measured := observed.timeline.MeasureLatency(r.controlWindow.start, r.controlWindow.end), observed.timeline.MeasureLatency(phase.start, phase.end)
		figures[controlPrefix+figureP99] = Figure(control.P99)
		figures[prefix+figureP99] = Figure(measured.P99)
		figures[prefix+figureP99Ratio] = Figure(measured.P99 / control.P99)
		figures[prefix+figureAddedWait] = Figure(measured.Max - control.Max)
		figures[prefix+figureElections] = Figure(r.result.findTerm(phase.end) - r.result.findTerm(phase.start))
	})
}

// measureRecovery adds figureRecovery for the producers that start on one of gateways.
func measureRecovery(gateways selector, delay time.Duration, phase step) step {
	return addPhaseMeasurement(phase, func(r *run, observed *observations, phase window) {
		r.result.Figures[figureRecovery] = convertToMilliseconds(observed.timeline.MeasureRecovery(phase.start, phase.end, delay, gateways(r)))
	})
}

// startClientTail tails one follower through a Go client with default settings.
func startClientTail(follower selector) step {
	return func(r *run) error { return r.load.StartClientTail(r.ctx, r.cluster.GetMember(follower(r)[0]).Address) }
}

// measureLag adds figureAddedLag for the followers outside faultyMembers, and figureTailLag if
// the scenario has a startClientTail.
func measureLag(prefix string, faultyMembers selector, steps ...step) step {
	return addPhaseMeasurement(composeSteps(steps...), func(r *run, observed *observations, phase window) {
		var addresses []string
		for _, name := range faultyMembers(r) {
			addresses = append(addresses, r.cluster.GetMember(name).Address)
		}
		figures, timeline := r.result.Figures, observed.timeline
		controlLag := convertToMilliseconds(timeline.MeasureFollowerLag(r.controlWindow.start, r.controlWindow.end, addresses))
		figures[controlPrefix+"follower_lag_ms"] = controlLag
		figures[prefix+figureAddedLag] = convertToMilliseconds(timeline.MeasureFollowerLag(phase.start, phase.end, addresses)) - controlLag
		if lag := timeline.MeasureClientTailLag(phase.start, phase.end); lag > 0 {
			figures[prefix+figureTailLag] = convertToMilliseconds(lag)
		}
	})
}

// countClientActions adds figureHedged, figureMoves and figureDials, if the whole load of steps comes from Go clients.
func countClientActions(steps step) step {
	return func(r *run) error {
		if !r.usesClients() {
			return steps(r)
		}
		load, start := r.load, clock.Now()
		before := load.SumClientCounts()
		err := steps(r)
		if after, end := load.SumClientCounts(), clock.Now(); load == r.load {
			r.result.Figures[figureMoves] = Figure(after.MoveCount - before.MoveCount)
			r.result.Figures[figureDials] = Figure(after.DialCount - before.DialCount)
			r.addMeasurement(func(observed *observations) {
				waits := observed.timeline.MeasureWaits(r.getElapsed(start), r.getElapsed(end))
				r.result.Figures[figureHedged] = 100 * Figure(after.HedgeCount-before.HedgeCount) / Figure(waits.AppendCount)
			})
		}
		return err
	}
}

// addWaitFigures adds the waits of one load's Go clients. The load started at loadStart.
func (r *run) addWaitFigures(timeline *loadgen.Timeline, loadStart time.Duration, measured window) {
	// The appends that the first fault finds in flight wait the longest.
	measured.start -= loadgen.SlowAppendLatency
	figures := r.result.Figures
	for prefix, current := range map[string]window{"": measured, controlPrefix: r.controlWindow} {
		waits := timeline.MeasureWaits(current.start-loadStart, current.end-loadStart)
		figures[prefix+figureWorstWait] = max(figures[prefix+figureWorstWait], Figure(waits.Worst))
		figures[prefix+figureSlowAppends] += Figure(waits.SlowCount)
		figures[prefix+figureClientAppends] += Figure(waits.AppendCount)
	}
	if figures[figureAddedWait] = figures[figureWorstWait] - figures[controlPrefix+figureWorstWait]; r.usesClients() {
		figures[figureSlowSeconds] = figures[figureSlowAppends] / Figure(r.config.Rate)
	}
}
