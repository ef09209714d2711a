package chaos

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/loadgen"
	"github.com/quorlog/quorlog/internal/service"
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

func TestAtMostTwoDisksAreLost(t *testing.T) {
	for _, test := range []struct{ drawn, lost, expected string }{
		{"a b c", "", "a b"}, {"a b c", "d", "a"}, {"a b c", "c", "a c"}, {"a b", "b d", "b"}, {"a", "d e", ""},
	} {
		if names := limitDiskLosses(strings.Fields(test.drawn), strings.Fields(test.lost)); !slices.Equal(names, strings.Fields(test.expected)) {
			t.Errorf("%+v gave %v", test, names)
		}
	}
}

func TestOutageLastsWhileThreeVotersAreDisabled(t *testing.T) {
	r := &run{openOutageIndexes: map[uint]int{}, voterNames: strings.Fields("a b c d e")}
	for _, active := range []*activeFault{{fault: kill, names: []string{"a", "gateway"}}, {fault: isolate, names: []string{"a", "b"}}, {fault: fillDisk, names: []string{"c"}}} {
		r.activeFaults = append(r.activeFaults, active)
		r.updateOutage()
	}
	if len(r.outages) != 0 {
		t.Fatalf("two disabled voters gave outages %v", r.outages)
	}
	r.activeFaults = append(r.activeFaults, &activeFault{fault: stallFsync, names: []string{"e"}})
	r.updateOutage()
	r.activeFaults = r.activeFaults[:1]
	r.updateOutage()
	if len(r.outages) != 1 || r.outages[0].End == clock.Never {
		t.Errorf("outages are %v, expected one that has ended", r.outages)
	}
}

func TestCorruptionHitsWrittenBytesUntilRepaired(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "log", "1.seg")
	content := append(bytes.Repeat([]byte{1}, 100), make([]byte, 1<<20)...)
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	corruptions, err := corruptSegment(directory, rand.New(rand.NewPCG(1, 0)))
	if err != nil || len(corruptions) != 1 || corruptions[0].position >= 100 || !corruptions[0].isPresent() {
		t.Fatalf("corruptions are %v with error %v", corruptions, err)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil || corruptions[0].isPresent() {
		t.Errorf("the repair was not recognized; error: %v", err)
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

func TestFiguresShowMedianWorstAndMisses(t *testing.T) {
	scenario := Scenario{Name: "s", Targets: []Target{targetExactly(figureElections, 1), targetAtMost(figureGap, 150), targetAtMost("unmeasured", 1)}}
	var output bytes.Buffer
	err := PrintFigures(&output, []Series{{scenario, []Result{
		{Figures: map[string]Figure{figureElections: 1, figureGap: 150, figureP99Ratio: 1}},
		{Figures: map[string]Figure{figureElections: 0, figureGap: 20, figureP99Ratio: Figure(math.NaN())}},
		{Figures: map[string]Figure{figureElections: 1, figureGap: 30, figureP99Ratio: 1.234}, IsPassed: true},
	}}})
	expected := "SCENARIO PASSED FIGURE MEDIAN WORST TARGET s 1/3 election_count 1 0 = 1 MISSED max_ack_gap_ms 30 150 <= 150 p99_ratio 1.23 null - unmeasured null null <= 1 MISSED"
	if err != nil || strings.Join(strings.Fields(output.String()), " ") != expected {
		t.Errorf("error %v with output:\n%s", err, &output)
	}
}

func TestOutputFilesAreWellFormed(t *testing.T) {
	infinity, missing := loadgen.Milliseconds(math.Inf(1)), loadgen.Milliseconds(math.NaN())
	result := Result{
		Scenario:        "<script>",
		Load:            &loadgen.Result{Rate: 10},
		DurationSeconds: 3600,
		Faults:          []FaultInterval{{Fault: "a & b", Members: []string{"<voter>"}, StartSeconds: 1, EndSeconds: 4000}},
		Leaders:         []LeaderChange{{Leader: "<voter>", Term: 1}},
		Intervals:       []loadgen.Interval{{}, {Latency: loadgen.Latency{P50: missing, P99: 2, Max: infinity}}},
	}
	result.evaluateTargets([]Target{targetAtMost(figureGap, 1)})
	prefix := filepath.Join(t.TempDir(), "new", "run")
	if err := result.writeFiles(prefix); err != nil || result.AreTargetsMet() {
		t.Fatalf("error %v with targets %v", err, result.Targets)
	}
	for extension, unmarshal := range map[string]func([]byte, any) error{".json": json.Unmarshal, ".svg": xml.Unmarshal} {
		content, err := os.ReadFile(prefix + extension)
		if err = errors.Join(err, unmarshal(content, new(struct{}))); err != nil || bytes.Contains(content, []byte("NaN")) || bytes.Contains(content, []byte("Inf")) {
			t.Errorf("error %v with content:\n%s", err, content)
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
