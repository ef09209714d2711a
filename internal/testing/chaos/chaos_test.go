package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestScenariosAreFoundByName(t *testing.T) {
	for _, scenario := range ListScenarios() {
		if found, err := FindScenarios(scenario.Name); err != nil || len(found) != 1 || len(found[0].steps) == 0 {
			t.Errorf("%s is repeated or empty; error: %v", scenario.Name, err)
		}
	}
	if _, err := FindScenarios("absent"); err == nil {
		t.Error("an unknown name was accepted")
	}
}

func TestPanicInALogFailsTheRun(t *testing.T) {
	r := &run{openOutageIndexes: map[uint]int{}, directory: t.TempDir()}
	for log, isCrash := range map[string]bool{"level=INFO msg=\"no panic: here\"\n": false, "started\npanic: index 3\n\nrestarted\n": true} {
		if err := errors.Join(os.MkdirAll(r.getLogDirectory(), 0o700), os.WriteFile(filepath.Join(r.getLogDirectory(), "voter-1.log"), []byte(log), 0o600)); err != nil {
			t.Fatal(err)
		}
		if err := r.findCrashReports(); (err != nil) != isCrash {
			t.Errorf("the log %q gave error %v", log, err)
		}
	}
}

func TestFalseVerdictsCountOnlyHealthyMembers(t *testing.T) {
	const log = `time=1970-01-01T00:00:01.000Z level=INFO msg="member state changed" peer=early state=dead address=x
time=1970-01-01T00:00:11.000Z level=INFO msg="member state changed" peer=starved state=dead address=x
time=1970-01-01T00:00:11.100Z level=INFO msg="member state changed" peer=starved state=dead address=x
time=1970-01-01T00:00:12.000Z level=INFO msg="member state changed" peer=killed state=dead address=x
time=1970-01-01T00:00:13.000Z level=INFO msg="member state changed" peer=other state=suspect address=x
time=1970-01-01T00:00:19.000Z level=INFO msg="member state changed" peer=starved state=dead address=x
`
	faults := []FaultInterval{{Members: []string{"killed"}}, {Members: []string{"starved"}, keepsMembersAlive: true}}
	for observer, expected := range map[string]Figure{"healthy": 2, "killed": 0} {
		changes := parseViewChanges(observer, []byte(log), time.Unix(10, 0), time.Unix(20, 0))
		if count := countFalseVerdicts(changes, faults, service.Dead); count != expected {
			t.Errorf("observer %s gave %v false deaths, expected %v", observer, count, expected)
		}
	}
}
