package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	voterCount = 5
	// The load runs for warmUpDuration before the setup steps, and then for baselineDuration,
	// which is the reference for latency ratios.
	warmUpDuration   = time.Second
	baselineDuration = 2 * time.Second
	// A load of Go clients gets longer, so that the clients' timeouts have adapted, and the worst
	// wait of the control window is comparable with that of a fault's.
	clientWarmUpDuration  = 4 * time.Second
	clientControlDuration = 4 * time.Second
	// clientRampDuration is part of the warm-up. At the full rate, hundreds of new gateways first build a backlog
	// while their heaps grow, and a nearly saturated machine may not drain it before the control window.
	clientRampDuration = 2500 * time.Millisecond
	// replayedFollowerCount bounds the followers whose whole log is read at the end.
	replayedFollowerCount = 3
)

// Config describes one run of a scenario.
type Config struct {
	// Executable is the absolute path of the quorlog binary.
	Executable string
	// DataParent is where the cluster's temporary directory is created.
	DataParent string
	// OutputDirectory receives the result, the timeline and, after a failure, the members' logs.
	OutputDirectory             string
	FollowerCount, GatewayCount int
	Rate                        int
	Payload                     loadgen.Payload
	// BurstRate, unless 0, replaces the rate that overload-burst derives from the measured capacity.
	BurstRate int
	// Protocol, unless empty, replaces the scenario's choice between the native and the client protocol.
	Protocol loadgen.Protocol
	// VoterLimits holds each voter to a part of the machine.
	VoterLimits localcluster.VoterLimits
	// HealsWithoutLoad ends the load with the steps, which shortens a run at peak load by 3 s or more. It is off because
	// the recovery is then not tested under load. Turn it on to repeat measurements; see journal/measurements/waits-at-peak-load.md.
	HealsWithoutLoad bool
	// IsSecure runs the cluster with TLS and tokens.
	IsSecure bool
	// Seed determines the workload and the random choices of faults, but not the timing of processes.
	Seed uint64
	// Duration is the length of the scenarios that have no fixed length.
	Duration time.Duration
	// PrebuiltLog is the log that some scenarios start with. The caller removes it after the last run.
	PrebuiltLog *PrebuiltLog
	// WindowBytes, unless 0, turns archiving on in every scenario, with this local window.
	WindowBytes int64
	// Log receives a line for each fault and each expectation.
	Log io.Writer
}

// run is the state of one execution of a scenario. Only the goroutine of the steps changes it.
type run struct {
	config   Config
	scenario Scenario
	random   *rand.Rand
	// ctx ends on an interruption or on a member's unexpected exit, which abort reports.
	ctx          context.Context
	abort        context.CancelCauseFunc
	cleanups     []func() error
	result       Result
	measurements []func(*observations)

	directory string
	cluster   *localcluster.Cluster
	load      *loadgen.Generator
	network   netfault.Network
	machine   *machineRecord
	disks     map[string]*disk
	// startTime is when the first load started.
	startTime clock.Instant
	// controlWindow is the time without a fault before the first step.
	controlWindow window
	// voterNames starts with the voter that led when the first step ran.
	voterNames []string
	clusterID  event.ClusterID
	// topicOffsets covers the loads that have been checked.
	topicOffsets checker.TopicOffsets

	activeFaults []*activeFault
	outages      []checker.Outage
	// openOutageIndexes maps a bit set of disabled voters to its element of outages.
	openOutageIndexes map[uint]int
	// exitMutex is held from the start of a process that may exit at once until permittedExitPIDs has it.
	exitMutex         sync.Mutex
	permittedExitPIDs sync.Map
	// linkBytesPerSecond is the cap that chooseLinkRate set.
	linkBytesPerSecond float64
	// removedNames are the members that are never restarted.
	removedNames []string
	// secondMachines holds the running ones, by the name of their voter.
	secondMachines     map[string]*secondMachine
	secondMachineCount int
	// replacement is the second machine of startReplacement, or nil.
	replacement *secondMachine
}

// Run executes a scenario on a new cluster, deletes the cluster's data and writes the output
// files. What went wrong in the cluster is in the Result. An error means that the scenario was
// interrupted, or that its output could not be written.
func Run(ctx context.Context, scenario Scenario, config Config) (Result, error) {
	if scenario.maxRate > 0 {
		config.Rate = min(config.Rate, scenario.maxRate)
	}
	config.FollowerCount, config.GatewayCount = max(config.FollowerCount, scenario.minFollowerCount), max(config.GatewayCount, scenario.minGatewayCount)
	if scenario.usesRelays {
		config.GatewayCount = max(config.GatewayCount, minRelayedGatewayCount)
	}
	var cleanups []func() error
	if scenario.indexedIDCount > 0 && !scenario.hasPrebuiltLog {
		filler, err := BuildFillerLog(ctx, config.DataParent, scenario.indexedIDCount)
		if err != nil {
			return Result{}, err
		}
		scenario, config.PrebuiltLog, cleanups = scenario.AddFillerLog(), filler, append(cleanups, filler.Remove)
	}
	r := &run{
		cleanups: cleanups, config: config, scenario: scenario, random: rand.New(rand.NewPCG(config.Seed, 0)),
		disks: map[string]*disk{}, openOutageIndexes: map[uint]int{}, secondMachines: map[string]*secondMachine{}, topicOffsets: checker.TopicOffsets{},
	}
	r.result = Result{
		Scenario: scenario.Name, Seed: config.Seed, MemberCount: voterCount + config.FollowerCount + config.GatewayCount,
		Figures: map[string]Figure{},
	}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	err := composeSteps(startCluster, startMachineRecord, startLoad)(r)
	r.addFailure(err)
	if err == nil {
		r.executeScenario(ctx)
	}
	r.addFailure(context.Cause(r.ctx))
	// A missed target can fail the run, and the cleanups keep the members' logs only after a failure.
	r.result.evaluateTargets(scenario.Targets)
	for _, cleanup := range slices.Backward(r.cleanups) {
		r.addFailure(cleanup())
	}
	if ctx.Err() != nil {
		return r.result, context.Cause(ctx)
	}
	r.result.IsPassed = len(r.result.Failures) == 0
	return r.result, r.result.writeFiles(r.getOutputPrefix())
}

// executeScenario checks the record also after a failed step, but not after an interruption.
func (r *run) executeScenario(interruption context.Context) {
	err := composeSteps(warmUp, expectProgress, assignVoterLetters, composeSteps(r.scenario.setupSteps...), recordControlWindow, assignVoterLetters)(r)
	stepsStart := time.Now()
	if err == nil {
		err = countClientActions(composeSteps(r.scenario.steps...))(r)
	}
	stepsEnd := time.Now()
	r.addStepFailure(err)
	if interruption.Err() != nil {
		return
	}
	if r.config.HealsWithoutLoad {
		r.load.StopLoad()
	}
	r.addFailure(healMembers(selectRemainingMembers)(r))
	if err == nil && !r.scenario.losesLog {
		r.addStepFailure(composeSteps(expectRecovery, composeSteps(r.scenario.finalSteps...))(r))
	}
	for _, permanent := range r.activeFaults {
		r.recordFault(permanent, permanent.names)
	}
	if interruption.Err() != nil {
		return
	}
	r.checkRecord()
	// With SIGTERM, each of hundreds of gateways would first tell all others that it leaves.
	r.addFailure(errors.Join(r.cluster.Kill(r.listNames(service.RoleGateway)...), r.cluster.Stop()))
	r.addFailure(r.measureFigures(stepsStart, stepsEnd))
	if len(r.result.Failures) == 0 {
		r.addFailure(r.verifyVoterDisks())
	}
	if len(r.result.Failures) == 0 && !r.scenario.losesLog {
		r.addFailure(r.verifyTopicRegistries())
	}
}

func warmUp(r *run) error {
	if r.usesClients() {
		return sleepFor(clientWarmUpDuration)(r)
	}
	return sleepFor(warmUpDuration)(r)
}

// recordControlWindow omits the last appends before the steps, which the first fault could still delay.
func recordControlWindow(r *run) error {
	start, duration := r.getElapsed(clock.Now()), baselineDuration
	if r.usesClients() {
		duration = clientControlDuration
	}
	r.controlWindow = window{start, start + duration}
	return sleepFor(duration + loadgen.SlowAppendLatency)(r)
}

func assignVoterLetters(r *run) error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	status, err := r.cluster.WaitForLeader(ctx)
	if err == nil {
		leader := []string{status.Name}
		r.voterNames = slices.Concat(leader, subtractNames(sortedVoterNames, leader))
		r.clusterID, err = event.ParseClusterID(status.ClusterID)
	}
	return err
}

func selectRemainingMembers(r *run) []string {
	return subtractNames(selectAllMembers(r), r.removedNames)
}

func selectRemainingVoters(r *run) []string { return subtractNames(r.voterNames, r.removedNames) }

// expectRecovery requires that the healed cluster commits under load, and that its members
// serve the whole log.
func expectRecovery(r *run) error {
	recovery := composeSteps(expectProgress, expectReadyCluster, expectProgress)
	if r.config.HealsWithoutLoad {
		recovery = expectReadyCluster
	}
	if err := recovery(r); err != nil {
		return err
	}
	r.load.StopLoad()
	followers := subtractNames(selectFirst(service.RoleFollower, replayedFollowerCount)(r), r.removedNames)
	return composeSteps(replayLog(selectNames(append(followers, selectRemainingVoters(r)...)...)), expectRepair(selectRemainingVoters))(r)
}

func (r *run) addFailure(err error) {
	if err != nil && !slices.Contains(r.result.Failures, err.Error()) {
		r.result.Failures = append(r.result.Failures, err.Error())
	}
}

// addStepFailure also saves the voters' statuses at the first failure, before healing changes them.
func (r *run) addStepFailure(err error) {
	r.addFailure(err)
	if err == nil || r.result.VoterStatuses != nil {
		return
	}
	r.logf("fail   %v", err)
	for _, voter := range r.cluster.ListMembers().FilterByRole(service.RoleVoter) {
		if status, err := voter.FetchStatus(context.Background()); err == nil {
			r.result.VoterStatuses = append(r.result.VoterStatuses, status)
		}
	}
}

func (r *run) addCleanup(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

// getElapsed converts instant to the time since the start of the first load.
func (r *run) getElapsed(instant clock.Instant) time.Duration { return instant.Sub(r.startTime) }

// logf prints the wall time too, for comparison with the members' logs.
func (r *run) logf(format string, arguments ...any) {
	fmt.Fprintf(r.config.Log, "%s %7.2fs  %s\n", time.Now().Format("15:04:05.000"), r.getElapsed(clock.Now()).Seconds(), fmt.Sprintf(format, arguments...))
}
