package chaos

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// Result is the JSON output of one run.
type Result struct {
	Scenario    string `json:"scenario"`
	Seed        uint64 `json:"seed"`
	MemberCount int    `json:"member_count"`
	// IsPassed is true if there are no Failures. Of the missed targets, only the enforced ones affect it.
	IsPassed bool `json:"passed"`
	// Failures are violated promises, unmet expectations, missed enforced targets, and exits or panics of members.
	Failures []string `json:"failures,omitempty"`
	// VoterStatuses are those at the first unmet expectation.
	VoterStatuses []service.Status  `json:"voter_statuses,omitempty"`
	Figures       map[string]Figure `json:"figures"`
	Targets       []TargetResult    `json:"targets,omitempty"`
	// DurationSeconds counts from the start of the first load to the end of the last.
	DurationSeconds float64 `json:"duration_seconds"`
	// Load is the last load, or nil if none started.
	Load      *loadgen.Result    `json:"load"`
	Faults    []FaultInterval    `json:"faults"`
	Leaders   []LeaderChange     `json:"leaders"`
	Intervals []loadgen.Interval `json:"intervals"`
	Resources []ResourceSample   `json:"resources,omitempty"`
}

// LeaderChange records when a voter first reported a term's leader.
type LeaderChange struct {
	StartSeconds float64    `json:"start_seconds"`
	Leader       string     `json:"leader"`
	Term         event.Term `json:"term"`
}

// findTerm returns the highest term that had a leader at elapsed.
func (r *Result) findTerm(elapsed time.Duration) (term event.Term) {
	for _, change := range r.Leaders {
		if change.StartSeconds <= elapsed.Seconds() {
			term = change.Term
		}
	}
	return term
}

// AreTargetsMet reports whether every figure is within its target.
func (r *Result) AreTargetsMet() bool {
	return !slices.ContainsFunc(r.Targets, func(target TargetResult) bool { return !target.IsMet })
}

// getFigure returns +Inf for a figure that the run did not measure, so that it sorts as the worst.
func (r *Result) getFigure(name string) Figure {
	if value, isMeasured := r.Figures[name]; isMeasured && !math.IsNaN(float64(value)) {
		return value
	}
	return Figure(math.Inf(1))
}

func (r *Result) evaluateTargets(targets []Target) {
	for _, target := range targets {
		measured := r.getFigure(target.Name)
		r.Targets = append(r.Targets, TargetResult{Target: target, Measured: measured, IsMet: target.measureExcess(measured) <= 0})
		limit := target.Max
		if strings.HasSuffix(target.Name, figureElections) {
			limit += r.Figures[figureJustifiedElections]
		}
		if target.isEnforced() && measured > limit {
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %v, expected %v; %s is %v", target.Name, measured, target, figureLongestStall, r.getFigure(figureLongestStall)))
		}
	}
}

func (r *Result) writeFiles(pathPrefix string) error {
	if err := os.MkdirAll(filepath.Dir(pathPrefix), 0o755); err != nil {
		return err
	}
	slices.SortStableFunc(r.Faults, func(a, b FaultInterval) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(pathPrefix+".json", append(encoded, '\n'), 0o644); err != nil || r.Load == nil {
		return err
	}
	return os.WriteFile(pathPrefix+".svg", drawTimeline(r), 0o644)
}
