package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/kafkaload"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

var soakScenarios = []Scenario{{
	Name:            "soak",
	Description:     "Rounds of random faults under all three protocols, for --duration. Measures the growth of members that are never killed.",
	Targets:         listGrowthTargets(),
	appendsToVoters: true,
	// With a small window, a paused voter would install a checkpoint, and so discard what it has leaked.
	windowBytes: 256 << 20,
	// These limits are reached during the warm-up. A cache that is still filling looks like a leak.
	memberFlags: map[service.Role][]string{
		service.RoleVoter:    {"--index-memory", "8MiB"},
		service.RoleFollower: {"--cache-size", "128MiB"},
	},
	longLivedMembers: selectLongLivedMembers,
	steps:            []step{runSoak},
}}

func selectLongLivedMembers(r *run) (names []string) {
	for _, role := range service.Roles {
		names = append(names, selectFraction(role, 3)(r)...)
	}
	return names
}

// soak runs rounds. Each has its own clients and its own record, which bounds the memory of the run.
type soak struct {
	// lastRecords has the last event of each finished round.
	lastRecords []client.Record
}

func runSoak(r *run) error {
	var s soak
	start := time.Now()
	for roundIndex := uint64(0); time.Since(start) < r.config.Duration; roundIndex++ {
		faults := runUnderAbandonedRequests(s.getEndOffset(), injectRandomRound(roundIndex, roundDuration))
		underAllLoads := runUnderHTTPLoad(runUnderKafkaLoad(func(*kafkaload.Load) []step { return []step{faults, expectReadyCluster} }))
		if err := composeSteps(underAllLoads, finishLoad, s.saveLastRecord, sampleResources, replaceLoad(roundIndex+1))(r); err != nil {
			return fmt.Errorf("round %d: %w", roundIndex, err)
		}
	}
	r.result.Figures["mean_events_per_second"] = Figure(float64(s.getEndOffset()) / time.Since(start).Seconds())
	addGrowthFigures(r.result.Figures, r.result.Resources, selectLongLivedMembers(r))
	return s.expectLastRecords(r)
}

func (s *soak) getEndOffset() client.Offset {
	if len(s.lastRecords) == 0 {
		return 0
	}
	return s.lastRecords[len(s.lastRecords)-1].Offset + 1
}

func (s *soak) saveLastRecord(r *run) error {
	return r.useClient(progressTimeout, func(reader *client.Client) error {
		request := client.ReadRequest{From: s.getEndOffset(), Limit: 1, Consistency: client.ConsistencyLeader}
		page, err := reader.Read(r.ctx, request)
		if err != nil {
			return err
		}
		request.From = page.EndOffset - 1
		page, err = reader.Read(r.ctx, request)
		s.lastRecords = append(s.lastRecords, page.Records...)
		return err
	})
}

// expectLastRecords detects the loss of a round's events after the check of that round.
func (s *soak) expectLastRecords(r *run) error {
	return r.useClient(progressTimeout, func(reader *client.Client) error {
		for _, expected := range s.lastRecords {
			page, readErr := reader.Read(r.ctx, client.ReadRequest{From: expected.Offset, Limit: 1, Consistency: client.ConsistencyLeader})
			_, findErr := reader.FindRequest(r.ctx, expected.RequestID)
			if err := cmp.Or(readErr, findErr); err != nil {
				return fmt.Errorf("read offset %d and find its request ID %q: %w", expected.Offset, expected.RequestID, err)
			}
			if !slices.ContainsFunc(page.Records, func(actual client.Record) bool {
				return checker.DigestRecord(clientconvert.ImportRecord(&actual)) == checker.DigestRecord(clientconvert.ImportRecord(&expected))
			}) {
				return fmt.Errorf("offset %d has %+v, expected %+v", expected.Offset, page.Records, expected)
			}
		}
		return nil
	})
}

// runUnderHTTPLoad adds a twentieth of Config.Rate through the HTTP API, and verifies those appends.
func runUnderHTTPLoad(inner step) step {
	return func(r *run) error {
		load, err := loadgen.Start(r.ctx, loadgen.Config{
			Credentials: r.cluster.GetClientSource(), Servers: r.listVoterAddresses(), AppendsToVoters: r.scenario.appendsToVoters,
			Protocol: loadgen.ProtocolHTTP, Rate: max(1, r.config.Rate/20), Payload: r.config.Payload, Readers: loadgen.NoReaders,
		})
		if err != nil {
			return err
		}
		innerErr := inner(r)
		result, err := load.Finish(r.outages...)
		r.result.Figures[figureFailed] += Figure(result.FailedCount)
		r.addViolations(result.Violations)
		return cmp.Or(innerErr, err)
	}
}
