package sim

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	faultPattern         = flag.String("faults", "", "TestExperiments runs the faults whose names match this regular expression, each with -seeds seeds")
	appendsPerSecond     = flag.Int("rate", 500, "the appends a second of TestExperiments")
	warmUpDuration       = flag.Duration("warm-up", 3*time.Second, "how long TestExperiments applies the load before the fault")
	replacesPausedLeader = flag.Bool("replace-paused-leader", false, "TestExperiments sets this switch on all voters")
	eventBytes           = flag.Int("event-bytes", producerEventSize, "the size of each event of TestExperiments")
	linkCopies           = flag.Float64("link-copies", 0, "TestExperiments limits each voter's link to this many copies of the load; 0 for no limit")
	fanOut               = flag.String("fan-out", "", "the leaders of TestExperiments use forwarders never (direct) or always (forwarded), instead of during a congestion")
	loadDuration         = flag.Duration("duration", 7*time.Second, "how long TestExperiments applies the load from the fault's onset")
)

// measurements holds one Measurement for each seed.
type measurements []Measurement

// runExperiment runs count seeds from lowestSeed on, in parallel.
func runExperiment(t *testing.T, experiment Experiment, lowestSeed, count uint64) measurements {
	t.Helper()
	results := make(measurements, count)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() (err error) {
			if results[index], err = experiment.Run(lowestSeed+index, nil); err != nil {
				return fmt.Errorf("%+v with seed %d: %w", experiment, lowestSeed+index, err)
			}
			return nil
		})
	}
	requireNoError(t, workers.Wait())
	return results
}

// measureFault is runExperiment at a size that suits an ordinary test.
func measureFault(t *testing.T, faultName string, duration time.Duration, count uint64) measurements {
	t.Helper()
	return runExperiment(t, Experiment{FaultName: faultName, AppendsPerSecond: 200, WarmUp: 2 * time.Second, Duration: duration}, 1, count)
}

// getQuantileOf returns a quantile over the seeds.
func getQuantileOf[T ~int | ~int64](results measurements, quantile float64, getValue func(Measurement) T) T {
	var values []T
	for _, measured := range results {
		values = append(values, getValue(measured))
	}
	return getQuantile(values, quantile)
}

func getWorstWait(measured Measurement) time.Duration { return measured.WorstWait }

func getLeaderChangeCount(measured Measurement) int { return measured.LeaderChangeCount }

// formatRow gives each figure as its median and its maximum over the seeds.
func (m measurements) formatRow() (row string) {
	for _, getValue := range []func(Measurement) time.Duration{
		getWorstWait, func(m Measurement) time.Duration { return m.BaselineP99 },
		func(m Measurement) time.Duration { return m.P99 }, func(m Measurement) time.Duration { return m.SettledP99 },
	} {
		row += fmt.Sprintf("\t%.1f / %.1f", 1000*getQuantileOf(m, 0.5, getValue).Seconds(), 1000*getQuantileOf(m, 1, getValue).Seconds())
	}
	for _, getValue := range []func(Measurement) int{
		func(m Measurement) int { return m.AppendCount }, func(m Measurement) int { return m.SlowCount },
		func(m Measurement) int { return m.RetryCount }, getLeaderChangeCount, func(m Measurement) int { return m.FalseDeathCount },
	} {
		row += fmt.Sprintf("\t%d / %d", getQuantileOf(m, 0.5, getValue), getQuantileOf(m, 1, getValue))
	}
	worstWait := getQuantileOf(m, 1, getWorstWait)
	worstIndex := slices.IndexFunc(m, func(measured Measurement) bool { return measured.WorstWait == worstWait })
	return fmt.Sprint(row, "\t", *firstSeed+uint64(worstIndex))
}

func TestExperiments(t *testing.T) {
	if *faultPattern == "" {
		t.Skip("-faults selects the experiments")
	}
	pattern, err := regexp.Compile(*faultPattern)
	requireNoError(t, err)
	names := slices.DeleteFunc(ListFaultNames(), func(name string) bool { return !pattern.MatchString(name) })
	if len(names) == 0 || *seedCount == 0 {
		t.Fatalf("-faults is %q and -seeds is %d, expected at least one seed and a match among %s", *faultPattern, *seedCount, strings.Join(ListFaultNames(), ", "))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "median / maximum\tworst wait ms\tp99 before\tp99\tp99 from 3 s\tappends\tover 100 ms\tretries\tleader changes\tfalse deaths\tworst seed")
	for _, name := range names {
		experiment := Experiment{FaultName: name, AppendsPerSecond: *appendsPerSecond, WarmUp: *warmUpDuration, Duration: *loadDuration, ReplacesPausedLeader: *replacesPausedLeader}
		experiment.EventBytes, experiment.LinkCopies, experiment.FanOut = *eventBytes, *linkCopies, FanOut(*fanOut)
		if *seedCount == 1 {
			_, _ = experiment.Run(*firstSeed, os.Stdout) // runExperiment reports the error.
		}
		fmt.Fprintln(table, name+runExperiment(t, experiment, *firstSeed, *seedCount).formatRow())
	}
	requireNoError(t, table.Flush())
}

func TestEqualSeedsGiveEqualMeasurementsOfEveryFault(t *testing.T) {
	for _, name := range ListFaultNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if first, second := measureFault(t, name, time.Second, 1)[0], measureFault(t, name, time.Second, 1)[0]; first != second || first.AppendCount < 150 {
				t.Errorf("measured %+v and then %+v, expected equal measurements of about 200 appends or more", first, second)
			}
		})
	}
}

// After 3 s, the gateways' queues have only just reached the wait at which refusals start. After 6 s, they must have started.
// The links carry two copies of the load. Forwarders therefore just keep up, and four copies take twice the capacity.
func TestOverloadCausesRefusalsAndNoElection(t *testing.T) {
	for fanOut, maxWaitWithoutRefusals := range map[FanOut]time.Duration{FanOutAdaptive: 1500 * time.Millisecond, FanOutDirect: 0} {
		for _, duration := range []time.Duration{3 * time.Second, 6 * time.Second} {
			experiment := Experiment{FaultName: "overload", AppendsPerSecond: 500, WarmUp: time.Second, Duration: duration, FanOut: fanOut}
			for _, measured := range runExperiment(t, experiment, 1, 4) {
				if measured.RetryCount == 0 && measured.WorstWait >= maxWaitWithoutRefusals || measured.LeaderChangeCount > 0 || measured.FalseDeathCount > 0 {
					t.Errorf("%+v measured %+v; expected refusals or waits under %v, no leader change and no false death", experiment, measured, maxWaitWithoutRefusals)
				}
			}
		}
	}
}

// The rate keeps more appends in the leader than the shortest queue that can count as an overload.
func TestEquallyLateVotersCauseNoRefusal(t *testing.T) {
	t.Parallel()
	experiment := Experiment{FaultName: "all-voters-late-and-noisy", AppendsPerSecond: 20_000, WarmUp: time.Second / 2, Duration: 4 * time.Second}
	for _, measured := range runExperiment(t, experiment, 1, 4) {
		if measured.RetryCount > 0 || measured.LeaderChangeCount > 0 {
			t.Errorf("measured %+v, expected no retry and no leader change", measured)
		}
	}
}

func TestGossipListsAKilledAndAVanishedMemberAsDead(t *testing.T) {
	runScript(t, func(s *script) {
		s.runFor(observationPeriod)
		killed, vanished := s.gateways[1], s.followers[1]
		killed.stop()
		s.network.isolateHosts(vanished.host)
		isListedAsDead := func(name string) bool {
			return slices.ContainsFunc(s.a.gossip.ListMembers(s.now), func(listed service.Member) bool { return listed.Name == name && listed.State == service.Dead })
		}
		s.runFor(time.Second)
		s.expectTrue(isListedAsDead(killed.name) && !isListedAsDead(vanished.name), "only the refused connections give a verdict at once")
		s.runFor(3 * observationPeriod)
		s.expectTrue(isListedAsDead(vanished.name) && !isListedAsDead(s.b.name), "only the silent member is added")
	})
}
