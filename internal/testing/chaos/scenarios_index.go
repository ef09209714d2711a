package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	figureVoterMemory    = "voter_peak_memory_mb"
	figureVoterRestart   = "one_voter_restart_ms"
	figureClusterRestart = "all_voters_restart_ms"
)

// emptyLogScenarioName is the reference for index-steady-load.
const emptyLogScenarioName = "index-steady-load-empty"

var indexScenarios = []Scenario{{
	Name:        "index-steady-load",
	Description: "No fault for 10 s. Measures latency and the leader's disk reads.",
	Targets:     []Target{noFailedAppend, noElection},
	steps:       []step{measureSteadyLoad},
}, {
	Name:        emptyLogScenarioName,
	Description: "The same on an empty log, also with --indexed-ids.",
	Targets:     []Target{noFailedAppend, noElection},
	steps:       []step{measureSteadyLoad},
}, {
	Name:        "index-restarts",
	Description: "One voter is killed and restarted, and then all five.",
	Targets:     []Target{noFailedAppend, targetAtMost(figureVoterRestart, 5000), targetAtMost(figureClusterRestart, 5000)},
	steps: []step{
		measureRestart(figureVoterRestart, selectVoters("B")), sleepFor(time.Second), measureRestart(figureClusterRestart, selectVoters("ABCDE")),
	},
}}

// AddFillerLog returns the scenario on a cluster whose Config.PrebuiltLog is from BuildFillerLog.
func (s Scenario) AddFillerLog() Scenario {
	if s.Name == emptyLogScenarioName {
		return s
	}
	s.hasPrebuiltLog, s.hasLargeIndex = true, true
	// The flags of a scenario that is not written for a filler log may limit the index.
	if s.indexedIDCount == 0 {
		s.memberFlags = map[service.Role][]string{service.RoleFollower: s.memberFlags[service.RoleFollower]}
	}
	s.Targets = append(slices.Clip(s.Targets), targetAtMost(figureVoterMemory, 4000))
	s.setupSteps = append([]step{evictIndexPages}, s.setupSteps...)
	s.finalSteps = []step{expectOldDuplicates, measurePeakMemory}
	return s
}

// evictIndexPages makes lookups read the disk, as they do when the index is far larger than the
// memory. It first writes out the hard links, whose writeback would disturb the load later.
func evictIndexPages(r *run) error {
	directory, err := os.Open(filepath.Join(r.config.PrebuiltLog.getDataDirectory(), dedup.DirectoryName))
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err := errors.Join(err, unix.Syncfs(int(directory.Fd()))); err != nil {
		return err
	}
	for _, name := range names {
		file, err := vfs.OS.Open(filepath.Join(directory.Name(), name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.DropCache(0, 0), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// expectOldDuplicates resends the oldest append, and others from all over the filler log.
func expectOldDuplicates(r *run) error {
	const sampleCount = 200
	return r.useClient(progressTimeout, func(producer *client.Client) error {
		for offset, end := event.Offset(0), r.config.PrebuiltLog.logPosition.EndOffset; offset < end; offset += end/sampleCount + 1 {
			receipt, err := producer.Append(r.ctx, string(appendFillerID(nil, offset)), client.Event{})
			if err != nil {
				return fmt.Errorf("resend the append at offset %d: %w", offset, err)
			}
			if !receipt.Duplicate || receipt.Offset != offset {
				return fmt.Errorf("resending the append at offset %d gave %+v", offset, receipt)
			}
		}
		r.logf("saw    the oldest request ID as a duplicate")
		return nil
	})
}

// measureSteadyLoad counts all of the leader's reads, 10 MB/s of which are the scrubber's.
func measureSteadyLoad(r *run) error {
	const duration = 10 * time.Second
	leader, err := procfs.NewProc(r.cluster.GetMember(firstLeader(r)[0]).PID)
	if err != nil {
		return err
	}
	before, err := leader.IO()
	if err := errors.Join(err, sleepFor(duration)(r)); err != nil {
		return err
	}
	after, err := leader.IO()
	figures := r.result.Figures
	figures["leader_read_mb_per_second"] = Figure(float64(after.ReadBytes-before.ReadBytes) / duration.Seconds() / megabyte)
	r.addMeasurement(func(observed *observations) {
		latency := observed.timeline.MeasureLatency(observed.start, observed.end)
		figures["p50_ms"], figures["p99_ms"], figures["p99.9_ms"] = Figure(latency.P50), Figure(latency.P99), Figure(latency.P999)
	})
	return err
}

// measureRestart times from the start of the processes until they are ready and an append commits.
func measureRestart(figureName string, voters selector) step {
	return composeSteps(injectFault(kill, voters), func(r *run) error {
		start := time.Now()
		err := composeSteps(healMembers(voters), expectStatus(isRecovered, voters), expectProgress)(r)
		r.result.Figures[figureName] = convertToMilliseconds(time.Since(start))
		return err
	})
}
