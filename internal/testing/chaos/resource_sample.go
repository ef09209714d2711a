package chaos

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const figurePeakDisk = "peak_disk_mb"

// ResourceSample is what one member uses after a garbage collection.
type ResourceSample struct {
	Seconds float64      `json:"seconds"`
	Member  string       `json:"member"`
	Role    service.Role `json:"role"`
	// Values has the name of each element of resources as a key.
	Values map[string]Figure `json:"values"`
}

// sampleResources adds a ResourceSample of every member, and updates figurePeakDisk.
func sampleResources(r *run) error {
	for _, member := range r.cluster.ListMembers() {
		// A voter closes its ports while it installs a checkpoint.
		if err := r.pollUntil("the metrics of "+member.Name, func() error { return r.sampleMember(member) }); err != nil {
			return err
		}
	}
	diskBytes, err := countAllocatedBytes(r.directory)
	r.result.Figures[figurePeakDisk] = max(r.result.Figures[figurePeakDisk], Figure(diskBytes)/megabyte)
	r.logf("sample disk: %d MB", diskBytes/megabyte)
	return err
}

func (r *run) sampleMember(member localcluster.Member) error {
	for _, profileName := range []string{"goroutine", "heap"} {
		if err := r.collectProfile(member, profileName); err != nil {
			return err
		}
	}
	metrics, metricsErr := member.SendRequest(r.ctx, http.MethodGet, "/metrics", nil)
	// Only this second garbage collection empties a sync.Pool. Unlike the metric, the profile's
	// HeapAlloc excludes the garbage from encoding a profile, which grows throughout the run.
	heapText, heapErr := member.SendRequest(r.ctx, http.MethodGet, "/debug/pprof/heap?gc=1&debug=1", nil)
	if err := errors.Join(metricsErr, heapErr); err != nil {
		return err
	}
	text := string(metrics) + string(heapText)
	sample := ResourceSample{Seconds: r.getElapsed(clock.Now()).Seconds(), Member: member.Name, Role: member.Role, Values: map[string]Figure{}}
	for _, measured := range resources {
		var value Figure
		_, suffix, _ := strings.Cut(text, "\n"+measured.linePrefix+" ")
		if _, err := fmt.Sscan(suffix, &value); err != nil {
			return fmt.Errorf("parse the value after %q: %w", measured.linePrefix, err)
		}
		sample.Values[measured.name] = value / measured.divisor
	}
	r.logf("sample %s: %v", member.Name, sample.Values)
	r.result.Resources = append(r.result.Resources, sample)
	return nil
}

// collectProfile keeps a long-lived member's last profile of each half of the run.
func (r *run) collectProfile(member localcluster.Member, profileName string) error {
	profile, err := member.SendRequest(r.ctx, http.MethodGet, "/debug/pprof/"+profileName+"?gc=1", nil)
	if err != nil || !slices.Contains(r.scenario.longLivedMembers(r), member.Name) {
		return err
	}
	directory, phase := r.getOutputPrefix()+"-profiles", "end"
	if r.getElapsed(clock.Now()) < r.config.Duration/2 {
		phase = "middle"
	}
	path := filepath.Join(directory, fmt.Sprintf("%s-%s-%s.pprof", member.Name, profileName, phase))
	return errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(path, profile, 0o644))
}
