package chaos

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

const (
	// figureBacklog is the longest time from the end of a fault until latency is normal again.
	figureBacklog = "backlog_drain_ms"
	// figureGatewayGap is figureGap for the appends that were first sent to certain gateways.
	figureGatewayGap = "cut_gateway_gap_ms"
)

// observations are what is known once the record has been checked.
type observations struct {
	timeline *loadgen.Timeline
	// start and end bound the steps, and count from the start of the load.
	start, end  time.Duration
	viewChanges []viewChange
}

// addMeasurement defers measure to the end of the run, where it cannot disturb the load.
func (r *run) addMeasurement(measure func(*observations)) {
	r.measurements = append(r.measurements, measure)
}

func convertToMilliseconds(duration time.Duration) Figure {
	return Figure(loadgen.ToMilliseconds(duration))
}

// measureBacklog adds figureBacklog. A normal p99 is at most 25 ms, or twice that of the baseline.
func measureBacklog(r *run) error {
	r.addMeasurement(func(observed *observations) {
		normalP99 := max(25, 2*observed.timeline.MeasureLatency(observed.start-baselineDuration, observed.start).P99)
		for _, ended := range r.result.Faults {
			drainSeconds := math.Inf(1)
			for _, interval := range r.result.Intervals {
				if interval.StartSeconds >= ended.EndSeconds && interval.P99 <= normalP99 {
					drainSeconds = min(drainSeconds, interval.StartSeconds-ended.EndSeconds)
				}
			}
			r.result.Figures[figureBacklog] = max(r.result.Figures[figureBacklog], Figure(1000*drainSeconds))
		}
	})
	return nil
}

// measureGatewayGap adds figureGatewayGap.
func measureGatewayGap(gateways selector) step {
	return func(r *run) error {
		names := gateways(r)
		r.addMeasurement(func(observed *observations) {
			gap := observed.timeline.FindLongestServerGap(observed.start, observed.end, names)
			r.result.Figures[figureGatewayGap] = convertToMilliseconds(gap.Length)
		})
		return nil
	}
}
