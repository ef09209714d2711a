package chaos

import (
	"os"
	"regexp"
	"testing"
)

func TestOnlyAnOpenBugAllowsAMissedCount(t *testing.T) {
	result := Result{Figures: map[string]Figure{figureFailed: 1, figureElections: 1}}
	result.evaluateTargets([]Target{noFailedAppend.allowMiss("hang-1"), noElection})
	if len(result.Failures) != 1 || result.Targets[0].IsMet {
		t.Errorf("the failures are %q and the targets %+v, expected two misses of which only the election fails", result.Failures, result.Targets)
	}
	bugs, err := os.ReadFile("../cases/bugs.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range ListScenarios() {
		for _, target := range scenario.Targets {
			if target.OpenBugID != "" && !regexp.MustCompile(`(?m)^`+target.OpenBugID+` (open|intermittent)\b`).Match(bugs) {
				t.Errorf("%s may miss %s because of %s, which is not open in bugs.txt; remove allowMiss", scenario.Name, target.Name, target.OpenBugID)
			}
		}
	}
}
