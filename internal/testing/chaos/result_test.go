package chaos

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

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
