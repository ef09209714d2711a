package sim

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const (
	// slowWait is the wait above which an append counts as delayed.
	slowWait = 100 * time.Millisecond
	// settlingDuration is how long a policy has to react before Measurement.SettledP99 counts.
	settlingDuration  = 3 * time.Second
	producerTimeout   = 5 * time.Second
	producerEventSize = 200
)

// Experiment is one named fault under a steady load, in a cluster that has no other fault.
type Experiment struct {
	FaultName        string
	AppendsPerSecond int
	// EventBytes is the size of each event, or 0 for 200.
	EventBytes int
	// LinkCopies, unless 0, limits each voter's link to that many copies of the load, from the start of WarmUp.
	LinkCopies float64
	// FanOut is FanOutAdaptive, as in the server, unless the experiment compares an alternative.
	FanOut FanOut
	// The fault begins after WarmUp, and the load ends Duration later.
	WarmUp, Duration time.Duration
	// ReplacesPausedLeader is the switch of node.Consensus, on all voters.
	ReplacesPausedLeader bool
}

// FanOut says when the leaders of an Experiment use forwarders.
type FanOut string

// The values of FanOut.
const (
	FanOutAdaptive  FanOut = ""
	FanOutDirect    FanOut = "direct"
	FanOutForwarded FanOut = "forwarded"
)

// Measurement is what the producers of one run saw. A wait lasts from an append's first attempt
// to its acknowledgement. All but BaselineP99 describe the time from the fault's onset.
type Measurement struct {
	BaselineP99, P99, SettledP99, WorstWait time.Duration
	// SlowCount counts the appends that waited for over 100 ms, and RetryCount the attempts that failed.
	AppendCount, SlowCount, RetryCount int
	LeaderChangeCount                  int
	// FalseDeathCount counts the times that a member listed a running member as dead.
	FalseDeathCount int
	// ForwardedBatchCount includes the warm-up.
	ForwardedBatchCount int
}

// producers is an open-loop load with Poisson arrivals, spread over the gateways.
type producers struct {
	*cluster
	// random is separate, so that a seed offers the same load whatever the cluster does.
	random                       *rand.Rand
	appendsPerSecond, eventBytes int
	endAt                        clock.Instant
	startTimes                   []clock.Instant
	waits                        []time.Duration
	pendingCount, retryCount     int
}

// Run measures one seed. It fails if a check is violated, or if an append is never acknowledged. trace may be nil.
func (e Experiment) Run(seed uint64, trace io.Writer) (measured Measurement, err error) {
	startFault, exists := namedFaults[e.FaultName]
	if !exists || e.AppendsPerSecond <= 0 {
		return measured, fmt.Errorf("the fault is %q at %d appends a second, expected a positive rate and one of %v", e.FaultName, e.AppendsPerSecond, ListFaultNames())
	}
	chosen := getExperimentSettings()
	switch e.FanOut {
	case FanOutAdaptive:
	case FanOutDirect:
		chosen.raftLimits.CongestionBytes = math.MaxInt64
	case FanOutForwarded:
		chosen.raftLimits.CongestionBytes, chosen.isAlwaysQueueing = 0, true
	default:
		return measured, fmt.Errorf("the fan-out is %q, expected none, %q or %q", e.FanOut, FanOutDirect, FanOutForwarded)
	}
	c := newCluster(rand.New(rand.NewPCG(seed, 0)), chosen, trace)
	c.replacesPausedLeader = e.ReplacesPausedLeader
	err = c.runChecked(func() {
		c.network.networkConditions = networkConditions{maxDelay: 500 * time.Microsecond, isOrdered: true}
		c.startAll()
		c.runFor(time.Second + c.drawDuration(0, time.Second))
		onset := c.now.Add(e.WarmUp)
		load := &producers{cluster: c, random: rand.New(rand.NewPCG(seed, 1)), appendsPerSecond: e.AppendsPerSecond, endAt: onset.Add(e.Duration)}
		load.eventBytes = cmp.Or(e.EventBytes, producerEventSize)
		c.setVoterLinks(linkConditions{bytesPerSecond: int64(e.LinkCopies * float64(e.AppendsPerSecond*load.eventBytes))})
		load.startAppend()
		c.runFor(e.WarmUp)
		leader, leaderCount := c.findLeader(), len(c.checker.leaders)
		if leader == nil {
			c.checker.failf("no voter leads before the fault\n%s", c.describeMembers())
		}
		c.tracef("fault %s begins", e.FaultName)
		startFault(load, leader)
		c.runFor(e.Duration)
		if !c.runUntil(healingTimeout, func() bool { return load.pendingCount == 0 }) {
			c.checker.failf("%d appends are unacknowledged %s after the load has ended", load.pendingCount, healingTimeout)
		}
		measured = load.summarizeWaits(onset)
		measured.ForwardedBatchCount = c.forwardedBatchCount
		measured.LeaderChangeCount, measured.FalseDeathCount = len(c.checker.leaders)-leaderCount, c.falseDeathCount
	})
	return measured, err
}

// getExperimentSettings has the server's limits wherever the load can reach them.
func getExperimentSettings() settings {
	return settings{
		voterCount: 5, gatewayCount: 4, raftLimits: raft.DefaultLimits, sequencerLimits: sequencer.GetDefaultLimits(),
		gatewayPendingBytes: forward.DefaultMaxPendingBytes, segmentBytes: 32 << 10, tailBytes: 16 << 20,
		indexTableEntries: 1 << 16, indexMemoryBytes: 8 << 20, indexHashMask: math.MaxUint64,
		maxDiskDelay: 2 * time.Millisecond, maxWakeupDelay: 100 * time.Microsecond, hasPromptIndex: true,
	}
}

// findLeader returns the running voter that serves in the highest term, or nil.
func (c *cluster) findLeader() (leader *voter) {
	for _, v := range c.voters {
		if v.isRunning && v.summary.IsServing && (leader == nil || v.summary.Term > leader.summary.Term) {
			leader = v
		}
	}
	return leader
}

func (p *producers) startAppend() {
	if p.now >= p.endAt {
		return
	}
	index := len(p.waits)
	request, err := event.NewAppend(fmt.Sprint("request-", index), "", event.Event{Data: make([]byte, p.eventBytes)})
	p.checker.requireSuccess(err)
	p.startTimes, p.waits, p.pendingCount = append(p.startTimes, p.now), append(p.waits, 0), p.pendingCount+1
	p.submitAppend(drawElement(p.random, p.gateways...), index, request)
	p.schedule(time.Duration(p.random.ExpFloat64()*float64(time.Second)/float64(p.appendsPerSecond)), p.startAppend)
}

// submitAppend retries through the same gateway until the append is acknowledged.
func (p *producers) submitAppend(gateway *uplink, index int, request event.Append) {
	request.AttemptNumber++
	gateway.executeAction(func() {
		observeOutcome := p.checker.observeAttempt(request)
		gateway.serveAppend(request, producerTimeout, func(outcome forward.Outcome) {
			if observeOutcome(outcome); outcome.Problem == nil {
				p.waits[index], p.pendingCount = p.now.Sub(p.startTimes[index]), p.pendingCount-1
				return
			}
			p.retryCount++
			p.schedule(p.drawDuration(0, 20*time.Millisecond<<min(request.AttemptNumber, 6)), func() { p.submitAppend(gateway, index, request) })
		})
	})
}

func (p *producers) summarizeWaits(onset clock.Instant) Measurement {
	onsetIndex, _ := slices.BinarySearch(p.startTimes, onset)
	settledIndex, _ := slices.BinarySearch(p.startTimes, onset.Add(settlingDuration))
	measured := Measurement{
		BaselineP99: getQuantile(p.waits[:onsetIndex], 0.99), P99: getQuantile(p.waits[onsetIndex:], 0.99), SettledP99: getQuantile(p.waits[settledIndex:], 0.99),
		AppendCount: len(p.waits) - onsetIndex, RetryCount: p.retryCount,
	}
	// An append that is in flight at the onset can be the one that waits longest.
	for index, wait := range p.waits {
		if p.startTimes[index].Add(wait) >= onset {
			if measured.WorstWait = max(measured.WorstWait, wait); wait > slowWait {
				measured.SlowCount++
			}
		}
	}
	return measured
}

// getQuantile returns the zero value if values is empty.
func getQuantile[T cmp.Ordered](values []T, quantile float64) (value T) {
	if len(values) == 0 {
		return value
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(quantile*float64(len(values))))-1]
}
