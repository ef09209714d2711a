package chaos

import (
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// lostLogTimeout replaces the load's timeout when every later append is expected to fail.
const lostLogTimeout = 6 * time.Second

const (
	// publicClientDivisor makes one in so many appends of a native load come from Go clients.
	publicClientDivisor = 10
	// maxSecondaryRate bounds what native connections add to a load of Go clients. Only they
	// record each attempt, which the rules about refusals need.
	maxSecondaryRate = 1000
	// The load adds about one topic a second up to loadTopicCount, so that voters register topics during faults.
	loadTopicCount = 300
	loadKeyCount   = 100_000
)

func (r *run) usesClients() bool {
	return r.config.Protocol == loadgen.ProtocolClient || r.config.Protocol == "" && r.scenario.usesClients
}

func (r *run) planLoad() loadgen.Config {
	publicClientRate := max(1, r.config.Rate/publicClientDivisor)
	config := loadgen.Config{
		Credentials: r.cluster.GetClientSource(),
		Servers:     r.listVoterAddresses(), Payload: r.config.Payload, Seed: r.config.Seed,
		Rate: max(1, r.config.Rate-publicClientRate), SecondaryRate: publicClientRate,
		IsMixed: true, AppendsToVoters: r.scenario.appendsToVoters,
		Topics: listLoadTopics(), NewTopicPeriod: r.config.Rate, KeyCount: loadKeyCount,
	}
	if r.config.IsSecure {
		config.ExpectedWriter = auth.InitialTokenName
	}
	if r.usesClients() {
		config.Protocol, config.Rate, config.SecondaryRate = loadgen.ProtocolClient, r.config.Rate, min(config.Rate, maxSecondaryRate)
		config.RampDuration = clientRampDuration
	}
	if r.computeLoadBytesPerSecond() > loadgen.MeanEventBytes*r.config.Rate {
		// The secondary load is a thirtieth of the bytes, as at 30,000 appends a second.
		config.SecondaryRate, config.EventBytes = max(1, r.config.Rate/30), r.scenario.minBytesPerSecond/r.config.Rate
	}
	if r.scenario.losesLog {
		config.Timeout = lostLogTimeout
	}
	return config
}

func (r *run) computeLoadBytesPerSecond() int {
	return max(loadgen.MeanEventBytes*r.config.Rate, r.scenario.minBytesPerSecond)
}

func startLoad(r *run) (err error) {
	if r.load, err = loadgen.Start(r.ctx, r.planLoad()); err == nil {
		r.startTime = r.load.StartTime()
	}
	return err
}

// finishLoad stops the load and checks its record. Steps that need a load must follow replaceLoad.
func finishLoad(r *run) error {
	if r.checkRecord(); len(r.result.Failures) > 0 {
		return errors.New("the check of the record failed")
	}
	return nil
}

// replaceLoad keeps only the figures of the finished load, and starts another. loadIndex counts
// from 1, and gives each load its own request IDs. No fault may be active.
func replaceLoad(loadIndex uint64) step {
	return func(r *run) error {
		config := r.planLoad()
		config.Seed += loadIndex << 32
		next, err := loadgen.Start(r.ctx, config)
		if err == nil {
			r.addLoadFigures(window{0, r.getElapsed(next.StartTime())}, r.config.Duration)
			r.load, r.result.Load, r.outages = next, nil, nil
		}
		return err
	}
}

// checkRecord does nothing if the current load has been checked.
func (r *run) checkRecord() {
	if r.result.Load != nil {
		return
	}
	r.logf("check  the record")
	result, err := r.load.Finish(r.outages...)
	r.result.Load = &result
	r.topicOffsets.MergeOffsets(result.TopicOffsets)
	r.addViolations(result.Violations)
	if !r.scenario.losesLog {
		r.addStepFailure(err)
	} else if !errors.Is(err, loadgen.ErrNoLeaderRead) {
		r.addFailure(errors.New("the cluster answered a leader read after the loss of a majority of its disks"))
	}
}

func (r *run) addViolations(violations []checker.Violation) {
	for _, violation := range violations {
		r.addFailure(errors.New(violation.String()))
	}
}

// addLoadFigures adds the checked load to the run's timeline, and to the figures of the measured
// window. runDuration determines the timeline's resolution.
func (r *run) addLoadFigures(measured window, runDuration time.Duration) {
	const minIntervalLength, maxIntervalCount = 100 * time.Millisecond, 1000
	result, timeline, loadStart := &r.result, r.result.Load.Timeline, r.getElapsed(r.load.StartTime())
	result.DurationSeconds = (loadStart + timeline.Duration).Seconds()
	for _, interval := range timeline.ListIntervals(max(minIntervalLength, runDuration/maxIntervalCount)) {
		interval.StartSeconds += loadStart.Seconds()
		result.Intervals = append(result.Intervals, interval)
	}
	for _, leadership := range r.load.ListLeaderships() {
		if len(result.Leaders) == 0 || leadership.Term > result.Leaders[len(result.Leaders)-1].Term {
			result.Leaders = append(result.Leaders, LeaderChange{StartSeconds: max(0, r.getElapsed(leadership.Time)).Seconds(), Leader: leadership.Leader, Term: leadership.Term})
		}
	}
	gap := timeline.FindLongestGap(measured.start-loadStart, measured.end-loadStart)
	result.Figures[figureGap] = max(result.Figures[figureGap], convertToMilliseconds(gap.Length))
	result.Figures[figureFailed] += Figure(result.Load.FailedCount)
	r.addWaitFigures(timeline, loadStart, measured)
}
