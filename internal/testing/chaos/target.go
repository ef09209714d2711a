package chaos

import (
	"fmt"
	"math"
	"strings"
)

// Target is the range in which a named figure should lie. An open end is infinite.
type Target struct {
	Name string `json:"figure"`
	Min  Figure `json:"min"`
	Max  Figure `json:"max"`
	// OpenBugID, unless empty, names the bug of docs/known-issues.md that makes runs miss this target.
	OpenBugID string `json:"open_bug_id,omitempty"`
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

// allowMiss returns a target whose miss is reported with openBugID, and fails a run only with --enforce-targets.
func (t Target) allowMiss(openBugID string) Target {
	t.OpenBugID = openBugID
	return t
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

// isEnforced reports whether a figure above Max fails every run. Such counts depend less on the machine's speed than times do.
func (t Target) isEnforced() bool {
	return t.OpenBugID == "" && (strings.HasSuffix(t.Name, figureElections) || t.Name == figureFailed || t.Name == figureFalseDeaths)
}

// TargetResult is a Target beside its measured figure.
type TargetResult struct {
	Target
	Measured Figure `json:"measured"`
	IsMet    bool   `json:"met"`
}
