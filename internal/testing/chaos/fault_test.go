package chaos

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
)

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
