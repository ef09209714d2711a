package ci

import (
	"strings"
	"testing"
)

func TestReportsOfFailuresStateEachReasonWithinTheirLimit(t *testing.T) {
	memberLog := "    cluster_test.go:42: voter-1.log:\n" + strings.Repeat("        time=2027-01-10T11:58:08.343Z level=INFO msg=noise\n", 500)
	schedule := strings.Repeat("  30.62 terminate noise\n", 500)
	outputs := map[string]string{
		"VIOLATION stored twice": "random_faults 74 s  FAIL: seed 1: the load exited with 1\nschedule:\n" + schedule + "VIOLATION stored twice: " + strings.Repeat("x", 700) + "\n",
		"got 1, expected 2":      "ok  \tnoise\t1s\n--- FAIL: TestA (1s)\n" + memberLog + "    a_test.go:9: got 1, expected 2\nFAIL\nFAIL\tnoise\t1s\n",
		"election_count is 1":    schedule + "FAIL no-fault, seed 1\n  election_count is 1, expected = 0\nSCENARIO  PASSED\nno-fault noise\n" + schedule,
		"a.go:1: unused":         "a.go:1: unused\n",
	}
	var failures []Result
	for _, output := range outputs {
		failures = append(failures, Result{Name: "check", Output: []byte(output)})
	}
	for _, maxBytes := range []int{maxDetailedReportBytes, maxShortReportBytes} {
		report := reportFailures(failures, maxBytes, " | ")
		for reason := range outputs {
			if !strings.Contains(report, reason) || strings.Contains(report, "noise") || len(report) > maxBytes+5*len(failures) {
				t.Errorf("expected %q and no noise within %d bytes:\n%s", reason, maxBytes, report)
			}
		}
	}
}
