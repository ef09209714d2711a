package chaos

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	figureStormConnect = "storm_connect_ms"
	figureStormP99     = "storm_p99_ms"

	figureBestGoodput  = "best_goodput_per_second"
	figureBurstGoodput = "burst_goodput_per_second"
	// figureGoodput compares the goodput at twice the capacity with the best at any rate.
	figureGoodput    = "goodput_percent"
	figureRefusalP99 = "refusal_p99_ms"
	// figureGatewayShare compares the acknowledged share of the worst gateway's appends with that of all appends.
	figureGatewayShare = "worst_gateway_share_percent"
	figureUnknown      = "unknown_attempt_count"

	stormDuration    = 10 * time.Second
	overloadDuration = 8 * time.Second
)

var overloadTargets = []Target{
	noElection, targetAtLeast(figureGoodput, 90), targetAtMost(figureRefusalP99, 1000), targetAtLeast(figureGatewayShare, 50),
	targetAtMost(figureGatewayMemory, 512), targetAtMost(figureVoterMemory, 2048),
}

var loadScenarios = []Scenario{
	{
		Name:             "reconnect-storm",
		Description:      "Connections rise elevenfold at once, and the rate triples for 10 s.",
		Targets:          []Target{noFailedAppend, noElection, targetAtMost(figureBacklog, 5000)},
		saturatesMachine: true,
		steps:            []step{markInterval("reconnect storm", applyStorm), sleepFor(5 * time.Second), measureBacklog, measurePeakMemory},
	},
	{
		Name:             "overload-gateways",
		Description:      "The gateways get one CPU for each 300, and twice the load that they can then take.",
		Targets:          overloadTargets,
		maxRate:          1000,
		overloadsCluster: true,
		steps:            []step{restrictCPUs(selectFraction(service.RoleGateway, 1)), applyOverload, measurePeakMemory},
	},
	{
		Name:             "overload-leader",
		Description:      "The leader gets one CPU, and twice the load that it can then take.",
		Targets:          overloadTargets,
		maxRate:          1000,
		overloadsCluster: true,
		steps:            []step{restrictCPUs(firstLeader), applyOverload, measurePeakMemory},
	},
	{
		Name:             "overload-voters",
		Description:      "All voters share one CPU, and get twice the load that they can then take.",
		Targets:          []Target{noElection},
		maxRate:          1000,
		overloadsCluster: true,
		steps:            []step{restrictCPUs(allVoters), applyOverload},
	},
	{
		Name:             "overload-burst",
		Description:      "The leader gets one CPU, and pauses for 900 ms while producers that retry offer a quarter more than it can take for 8 s.",
		Targets:          []Target{noFailedAppend.allowMiss("hang-160"), noElection},
		maxRate:          1000,
		overloadsCluster: true,
		steps:            []step{restrictCPUs(firstLeader), measureCapacity, markInterval("burst", applyBurst)},
	},
}

// markInterval records the time that marked takes like a fault of no member.
func markInterval(name string, marked step) step {
	return func(r *run) error {
		defer r.recordFault(&activeFault{fault: fault{name: name}, startTime: clock.Now()}, nil)
		return marked(r)
	}
}

// applyStorm brings peak load to 100,000 connections and 210,000 appends a second.
func applyStorm(r *run) error {
	// Several processes share the connections, so that a common descriptor limit suffices.
	const maxProcessConnections = 16_000
	connectionCount := r.config.Rate * 13 / 10
	results := make([]loadgen.Result, (connectionCount+maxProcessConnections-1)/maxProcessConnections)
	var benches errgroup.Group
	for i := range results {
		benches.Go(func() (err error) {
			results[i], err = r.runBench(2*r.config.Rate/len(results), connectionCount/len(results), stormDuration, "--connect-under-load")
			return errors.Join(err, results[i].Err())
		})
	}
	err, figures := benches.Wait(), r.result.Figures
	for _, result := range results {
		figures[figureFailed] += Figure(result.FailedCount)
		figures[figureBacklog] = max(figures[figureBacklog], Figure(result.DrainTime))
		figures[figureStormConnect] = max(figures[figureStormConnect], Figure(result.ConnectTime))
		figures[figureStormP99] = max(figures[figureStormP99], Figure(result.P99))
	}
	return err
}

func (r *run) countOverloadConnections() int { return max(64, 15*r.config.GatewayCount) }

func measureCapacity(r *run) error {
	if r.config.BurstRate != 0 {
		return nil
	}
	return applyOverload(r)
}

// applyBurst leaves a backlog of at most 3 s, so no append needs to reach its timeout.
func applyBurst(r *run) error {
	const pauseDelay = 3 * time.Second
	figures := r.result.Figures
	rate := cmp.Or(r.config.BurstRate, int(1.25*figures[figureBestGoodput]))
	var result loadgen.Result
	var bench errgroup.Group
	bench.Go(func() (err error) {
		result, err = r.runBench(rate, r.countOverloadConnections(), overloadDuration)
		return err
	})
	pauseErr := composeSteps(sleepFor(pauseDelay), injectFor(toleratedPause, pause, firstLeader))(r)
	err := errors.Join(pauseErr, bench.Wait())
	figures[figureBacklog], figures[figureStormP99] = Figure(result.DrainTime), Figure(result.P99)
	figures[figureBurstGoodput], figures[figureUnknown] = Figure(result.AcknowledgedPerSecond), Figure(result.UnknownAttemptCount)
	figures[figureFailed] += Figure(result.FailedCount)
	return err
}

// applyOverload raises the rate until the cluster falls behind, and then offers twice the best goodput.
func applyOverload(r *run) error {
	const firstRate, rateGrowth, heldShare, rampStepDuration = 20_000, 1.5, 0.85, 2 * time.Second
	connectionCount, bestGoodput := r.countOverloadConnections(), 0.0
	for rate, isHeld := float64(firstRate), true; isHeld; rate *= rateGrowth {
		result, err := r.runBench(int(rate), connectionCount, rampStepDuration, "--no-retry")
		if err != nil {
			return err
		}
		bestGoodput, isHeld = max(bestGoodput, result.AcknowledgedPerSecond), result.AcknowledgedPerSecond >= heldShare*rate
	}
	return markInterval("twice the capacity", func(r *run) error {
		for {
			result, err := r.runBench(int(2*bestGoodput), connectionCount, overloadDuration, "--no-retry")
			// If the goodput has risen further, that rate was not twice the capacity.
			if bestGoodput = max(bestGoodput, result.AcknowledgedPerSecond); err != nil || float64(result.Rate) >= 1.9*bestGoodput {
				addOverloadFigures(r.result.Figures, result, bestGoodput)
				return err
			}
		}
	})(r)
}

func addOverloadFigures(figures map[string]Figure, result loadgen.Result, bestGoodput float64) {
	figures[figureBestGoodput] = Figure(bestGoodput)
	figures[figureGoodput] = Figure(100 * result.AcknowledgedPerSecond / bestGoodput)
	if figures[figureRefusalP99] = 0; result.RefusedAttemptCount > 0 {
		figures[figureRefusalP99] = Figure(result.RefusalP99)
	}
	figures[figureGatewayShare] = Figure(result.MinServerAcknowledgedPercent * float64(result.Rate) * result.DurationSeconds / float64(result.AcknowledgedCount))
	figures[figureUnknown] = Figure(result.UnknownAttemptCount)
}

// runBench adds the load of one `quorlog bench` process, which must verify its own appends.
func (r *run) runBench(rate, connectionCount int, duration time.Duration, flags ...string) (result loadgen.Result, err error) {
	command := exec.CommandContext(r.ctx, r.config.Executable, append([]string{
		"bench", "--json", "--readers", "0", "--cluster-file", r.cluster.ManifestPath(), "--payload", string(r.config.Payload),
		"--rate", strconv.Itoa(rate), "--producers", strconv.Itoa(connectionCount), "--duration", duration.String(),
	}, flags...)...)
	var progress bytes.Buffer
	command.Env, command.Stderr = localcluster.FilterEnvironment(command.Environ()), &progress
	output, err := command.Output() // Failed appends also set the exit code, and the caller evaluates them.
	if json.Unmarshal(output, &result) != nil || !result.IsVerified {
		return result, fmt.Errorf("%v: %w:\n%s", command.Args, err, &progress)
	}
	r.logf("load   %d/s on %d connections: %.0f/s acknowledged, %d refused, %d unknown, p50 %v, p99 %v, send delay p99 %v",
		rate, connectionCount, result.AcknowledgedPerSecond, result.RefusedAttemptCount, result.UnknownAttemptCount, result.P50, result.P99, result.SendDelayP99)
	return result, nil
}
