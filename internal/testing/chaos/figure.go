package chaos

import (
	"math"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The figures of every run. They cover the time from the first step to the end of the last.
// A step can add its own to Result.Figures.
const (
	// figureElections is the rise of the leader's term.
	figureElections = "election_count"
	// figureGap is the longest time without an acknowledgement.
	figureGap = "max_ack_gap_ms"
	// figureFailed covers the whole run.
	figureFailed = "failed_count"
	// figureLostPackets counts the packets that a delay lost because this process fell behind.
	figureLostPackets = "delay_lost_packet_count"

	// These cover the appends of the Go clients with default settings.
	figureWorstWait     = "worst_wait_ms"
	figureSlowAppends   = "slow_append_count"
	figureClientAppends = "client_append_count"
	// controlPrefix names the same three figures for run.controlWindow.
	controlPrefix = "control_"
)

// Figure is a measured value. It is NaN or infinite, and null in JSON, if it has no finite value.
type Figure float64

func (f Figure) String() string {
	if math.IsNaN(float64(f)) || math.IsInf(float64(f), 0) {
		return "null"
	}
	return strconv.FormatFloat(math.Round(float64(f)*100)/100, 'f', -1, 64)
}

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) { return []byte(f.String()), nil }

// measureFigures derives the figures for [startTime, endTime), and the run's timeline.
func (r *run) measureFigures(startTime, endTime time.Time) error {
	start, end := r.getElapsed(clock.FromTime(startTime)), r.getElapsed(clock.FromTime(endTime))
	result, timeline := &r.result, r.result.Load.Timeline
	r.addLoadFigures(window{start, end}, timeline.Duration)
	result.Figures[figureElections] = Figure(result.findTerm(end) - result.findTerm(start))
	loadStart := startTime.Add(-start)
	result.Figures[figureLongestStall] = convertToMilliseconds(r.machine.listStalls().FindLongest(loadStart, endTime))
	result.Figures[figureJustifiedElections] = r.machine.countJustifiedElections(result.Leaders, loadStart, window{start, end})

	if count := r.network.CountLostPackets(); count > 0 {
		result.Figures[figureLostPackets] = Figure(count)
	}

	changes, err := r.readViewChanges(startTime, endTime)
	if err != nil {
		return err
	}
	result.Figures[figureFalseSuspicions] = countFalseVerdicts(changes, result.Faults, service.Suspect)
	result.Figures[figureFalseDeaths] = countFalseVerdicts(changes, result.Faults, service.Dead)
	for _, measure := range r.measurements {
		measure(&observations{timeline: timeline, start: start, end: end, viewChanges: changes})
	}
	return nil
}
