package chaos

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/testing/chaos/stall"
)

func TestOnlyAStallOfTheMachineJustifiesAnElection(t *testing.T) {
	loadStart := time.Now()
	createStall := func(cpu int, startMilliseconds, milliseconds int) stall.Stall {
		start := loadStart.Add(time.Duration(startMilliseconds) * time.Millisecond)
		return stall.Stall{CPU: cpu, Start: start, End: start.Add(time.Duration(milliseconds) * time.Millisecond)}
	}
	leaders := []LeaderChange{{Term: 1}, {StartSeconds: 10, Term: 2}}
	for name, test := range map[string]struct {
		stalls      stall.Stalls
		isJustified bool
	}{
		"no stall":                   {nil, false},
		"recent stalls of one CPU":   {stall.Stalls{createStall(0, 8000, 50), createStall(0, 9000, 50)}, true},
		"recent stalls of two CPUs":  {stall.Stalls{createStall(0, 8000, 50), createStall(1, 9000, 50)}, false},
		"earlier short stall":        {stall.Stalls{createStall(0, 1000, 150)}, false},
		"earlier stall like a pause": {stall.Stalls{createStall(0, 1000, 200)}, true},
		"later stall":                {stall.Stalls{createStall(0, 10_001, 2000)}, false},
	} {
		machine := machineRecord{listStalls: func() stall.Stalls { return test.stalls }}
		result := Result{Figures: map[string]Figure{
			figureElections: 1, figureFailed: 1, figureFalseDeaths: 1,
			figureJustifiedElections: machine.countJustifiedElections(leaders, loadStart, window{0, time.Minute}),
		}}
		if result.evaluateTargets([]Target{noElection}); (len(result.Failures) == 0) != test.isJustified || result.AreTargetsMet() {
			t.Errorf("%s: the failures are %q, expected a missed target that is justified: %t", name, result.Failures, test.isJustified)
		}
		result.Failures = nil
		if result.evaluateTargets([]Target{noFailedAppend, noFalseDeath}); len(result.Failures) != 2 {
			t.Errorf("%s: the failures are %q, expected the failed append and the false death", name, result.Failures)
		}
	}
}
