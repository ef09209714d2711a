package chaos

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/service"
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

// Target is the range in which a named figure should lie. An open end is infinite.
type Target struct {
	Name string `json:"figure"`
	Min  Figure `json:"min"`
	Max  Figure `json:"max"`
}

func targetAtMost(name string, limit Figure) Target {
	return Target{Name: name, Min: Figure(math.Inf(-1)), Max: limit}
}

func targetAtLeast(name string, limit Figure) Target {
	return Target{Name: name, Min: limit, Max: Figure(math.Inf(1))}
}

func targetExactly(name string, value Figure) Target {
	return Target{Name: name, Min: value, Max: value}
}

func (t Target) String() string {
	switch {
	case t.Min == t.Max:
		return fmt.Sprintf("= %v", t.Max)
	case math.IsInf(float64(t.Min), -1):
		return fmt.Sprintf("<= %v", t.Max)
	case math.IsInf(float64(t.Max), 1):
		return fmt.Sprintf(">= %v", t.Min)
	default:
		return fmt.Sprintf("%v to %v", t.Min, t.Max)
	}
}

// measureExcess returns how far value lies outside the range. It is not positive inside it.
func (t Target) measureExcess(value Figure) Figure {
	if excess := max(t.Min-value, value-t.Max); !math.IsNaN(float64(excess)) {
		return excess
	}
	return Figure(math.Inf(1))
}

// TargetResult is a Target beside its measured figure.
type TargetResult struct {
	Target
	Measured Figure `json:"measured"`
	IsMet    bool   `json:"met"`
}

// measureFigures derives the figures for [startTime, endTime), and the run's timeline.
func (r *run) measureFigures(startTime, endTime time.Time) error {
	start, end := r.getElapsed(clock.FromTime(startTime)), r.getElapsed(clock.FromTime(endTime))
	result, timeline := &r.result, r.result.Load.Timeline
	r.addLoadFigures(window{start, end}, timeline.Duration)
	result.Figures[figureElections] = Figure(result.findTerm(end) - result.findTerm(start))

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
