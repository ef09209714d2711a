package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/forward"
)

const (
	// float64(l.capacity) is the appends a second that the leader's link can replicate.
	// backlogTimeout is what the Go client sends for a deadline of 2 s.
	backlogTimeout = 1750 * time.Millisecond
)

// retryingLoad is an open-loop load whose attempts have a short timeout. It retries each append until it is acknowledged.
type retryingLoad struct {
	*cluster
	appendsPerSecond                                            float64
	startedCount, acknowledgedCount, refusedCount, unknownCount int
	capacity, eventBytes                                        int
	waits                                                       []time.Duration
}

func (l *retryingLoad) startAppend() {
	request, err := event.NewAppend(fmt.Sprint("request-", l.startedCount), "", event.Event{Data: make([]byte, l.eventBytes)})
	l.checker.requireSuccess(err)
	request.ConnectionID = 1 + l.random.Uint32N(60)
	l.startedCount++
	l.submitAttempt(l.gateways[int(request.ConnectionID)%len(l.gateways)], request, l.now)
	l.schedule(time.Duration(l.random.ExpFloat64()*float64(time.Second)/l.appendsPerSecond), l.startAppend)
}

func (l *retryingLoad) submitAttempt(gateway *uplink, request event.Append, startedAt clock.Instant) {
	request.AttemptNumber++
	gateway.executeAction(func() {
		observeOutcome := l.checker.observeAttempt(request)
		gateway.serveAppend(request, backlogTimeout, func(outcome forward.Outcome) {
			switch observeOutcome(outcome); {
			case outcome.Problem == nil:
				l.acknowledgedCount, l.waits = l.acknowledgedCount+1, append(l.waits, l.now.Sub(startedAt))
				return
			case outcome.Problem.Code == problem.OutcomeUnknown:
				l.unknownCount++
			default:
				l.refusedCount++
			}
			l.schedule(l.drawDuration(0, 20*time.Millisecond<<min(request.AttemptNumber, 6)), func() { l.submitAttempt(gateway, request, startedAt) })
		})
	})
}

// applyLoad returns the goodput as a share of the capacity.
func (l *retryingLoad) applyLoad(loadFactor float64, duration time.Duration) (goodput float64) {
	previousCount := l.acknowledgedCount
	l.appendsPerSecond, l.waits = loadFactor*float64(l.capacity), nil
	l.runFor(duration)
	return float64(l.acknowledgedCount-previousCount) / duration.Seconds() / float64(l.capacity)
}

// limitRequestRate puts one queue between all gateways and the voters. The leader cannot see it, and duplicates occupy it too.
func (l *retryingLoad) limitRequestRate() {
	var idleAt clock.Instant
	l.statesInterceptedSendTimes = true
	l.interceptRequest = func(transmit func()) bool {
		idleAt = max(idleAt, l.now).Add(time.Second / time.Duration(l.capacity))
		l.schedule(idleAt.Sub(l.now), transmit)
		return true
	}
}

// limitReplicationRate lets the queue form in the leader, which marks its replies.
func (l *retryingLoad) limitReplicationRate() {
	rate := producers{cluster: l.cluster, appendsPerSecond: l.capacity, eventBytes: l.eventBytes}
	l.setVoterLinks(linkConditions{bytesPerSecond: rate.getLeaderByteRate()})
}

func (l *retryingLoad) pauseLeader() { l.findLeader().pauseFor(toleratedPause) }

func (l *retryingLoad) pauseMajority() {
	for _, v := range l.listByRoute(l.findLeader())[:3] {
		v.pauseFor(3 * time.Second)
	}
}

// runRetryingLoad calls run after a second at half of capacity.
func runRetryingLoad(t *testing.T, capacity, eventBytes int, limitRate, run func(*retryingLoad)) {
	t.Helper()
	chosen := getExperimentSettings()
	chosen.raftLimits.CongestionBytes = math.MaxInt64 // Forwarders would double the capacity.
	c := newCluster(rand.New(rand.NewPCG(1, 0)), chosen, nil)
	err := c.runChecked(func() {
		c.network.networkConditions = networkConditions{maxDelay: 500 * time.Microsecond, isOrdered: true}
		c.startAll()
		c.runFor(2 * time.Second)
		load := &retryingLoad{cluster: c, capacity: capacity, eventBytes: eventBytes, appendsPerSecond: 1000}
		limitRate(load)
		load.startAppend()
		load.applyLoad(0.5, time.Second)
		run(load)
	})
	if err != nil {
		t.Error(err)
	}
}

// The gateways see no overload until the first reply is overdue, and what they have sent by then takes up to 8 s to drain.
func TestBacklogInFrontOfTheLeaderDrainsWithShortTimeouts(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*retryingLoad){"pause": (*retryingLoad).pauseLeader, "outage": (*retryingLoad).pauseMajority} {
		for _, loadFactor := range []float64{1.25, 3} {
			t.Run(fmt.Sprint(name, "-", loadFactor), func(t *testing.T) {
				t.Parallel()
				runRetryingLoad(t, 1000, 4000, (*retryingLoad).limitRequestRate, func(l *retryingLoad) {
					l.applyLoad(loadFactor, time.Second)
					startFault(l)
					l.applyLoad(loadFactor, 5*time.Second)
					l.applyLoad(0.25, 8*time.Second)
					goodput := l.applyLoad(0.25, 6*time.Second)
					if pendingCount := l.startedCount - l.acknowledgedCount; goodput < 0.9 && pendingCount > 10 {
						t.Errorf("from 8 s after the overload, goodput is %.0f%% of the capacity with %d appends pending, expected 90%%", 100*goodput, pendingCount)
					}
					if loadFactor > 2 {
						return // Its backlog equals 20 s of the capacity.
					}
					l.applyLoad(0.25, 5*time.Second)
					l.applyLoad(0.25, time.Second)
					if pendingCount, worstWait := l.startedCount-l.acknowledgedCount, getQuantile(l.waits, 1); pendingCount > 10 || worstWait > slowWait {
						t.Errorf("20 s after the overload, %d appends are pending, and one waited %v", pendingCount, worstWait)
					}
				})
			})
		}
	}
}

// An unknown outcome is an append that the leader has stored, and that returns as a duplicate.
func TestPausedLeaderInAnOverloadGetsNoAppendsThatExpire(t *testing.T) {
	t.Parallel()
	for _, loadFactor := range []float64{1.25, 3} {
		t.Run(fmt.Sprint(loadFactor), func(t *testing.T) {
			t.Parallel()
			runRetryingLoad(t, 5000, 200, (*retryingLoad).limitReplicationRate, func(l *retryingLoad) {
				l.applyLoad(loadFactor, time.Second)
				l.pauseLeader()
				l.applyLoad(loadFactor, time.Second)
				goodput := l.applyLoad(loadFactor, 4*time.Second)
				if goodput < 0.9 || l.unknownCount > l.acknowledgedCount/100 || len(l.checker.leaders) > 1 {
					t.Errorf("goodput is %.0f%% of the capacity, with %d unknown outcomes for %d receipts and %d leaders; expected 90%%, at most 1%% and 1",
						100*goodput, l.unknownCount, l.acknowledgedCount, len(l.checker.leaders))
				}
			})
		})
	}
}

func TestPausedLeaderAtNormalLoadCausesNoRefusalWithShortTimeouts(t *testing.T) {
	t.Parallel()
	runRetryingLoad(t, 10_000, 200, (*retryingLoad).limitReplicationRate, func(l *retryingLoad) {
		l.pauseLeader()
		if l.applyLoad(0.5, 4*time.Second); l.refusedCount+l.unknownCount > 0 {
			t.Errorf("%d attempts were refused and %d had an unknown outcome, expected none", l.refusedCount, l.unknownCount)
		}
	})
}
