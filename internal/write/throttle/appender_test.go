package throttle

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

const (
	testDuration = 10 * time.Second
	testTimeout  = 5 * time.Second
)

// outcomesByRequestID answers the appends that have a request ID. They are not counted as stored.
var outcomesByRequestID = map[string]error{"duplicate": nil, "refused": problem.VersionConflict, "unknown": problem.OutcomeUnknown}

// testCluster has a fake clock. It is the leader and the write path of its gateways.
type testCluster struct {
	t *testing.T
	// ctx ends after testDuration.
	ctx       context.Context
	gateways  []*Appender
	roundTrip time.Duration
	leader    atomic.Pointer[Server]
	callError atomic.Pointer[error]
	clients   sync.WaitGroup

	callCount, eventCount, byteCount atomic.Int64
	mutex                            sync.Mutex
	nextSequences                    map[uint64]uint64
}

func runCluster(t *testing.T, gatewayCount int, test func(c *testCluster)) {
	// The race detector crashes when several threads fire the timers of one bubble.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Second - time.Duration(clock.Now())) // The fake clock starts before the origin of clock.Now.
		ctx, cancel := context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		c := &testCluster{t: t, ctx: ctx, roundTrip: time.Millisecond, nextSequences: map[uint64]uint64{}}
		c.leader.Store(new(Server))
		for range gatewayCount {
			gateway := NewAppender(c, c, 1<<20)
			c.gateways = append(c.gateways, gateway)
			go gateway.Run(t.Context())
		}
		test(c)
		c.clients.Wait()
	})
}

func (c *testCluster) CallState(ctx context.Context, request []byte) ([]byte, error) {
	c.callCount.Add(1)
	defer notify.Sleep(ctx, c.roundTrip/2)
	if notify.Sleep(ctx, c.roundTrip/2); c.callError.Load() != nil {
		return nil, *c.callError.Load()
	}
	return c.leader.Load().GrantPermits(request[1:])
}

func (c *testCluster) Append(event.Append, time.Time, service.AppendCallback) {
	panic("unexpected call")
}

func (c *testCluster) AppendInChain(request event.Append, position chain.Position, _ time.Time, callback service.AppendCallback) {
	if request.RequestID != "" {
		err := outcomesByRequestID[request.RequestID]
		time.AfterFunc(c.roundTrip, func() { callback(event.Receipt{Duplicate: err == nil}, err) })
		return
	}
	c.mutex.Lock()
	if expected := c.nextSequences[position.ChainID]; !position.IsZero() && position.Sequence != expected {
		c.t.Errorf("append %d of a chain was sent, expected %d", position.Sequence, expected)
	}
	c.nextSequences[position.ChainID]++
	c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.eventCount.Add(int64(request.EventCount))
		c.byteCount.Add(int64(len(request.Payload)))
	}
	callback(event.Receipt{Count: request.EventCount}, nil)
}

func buildAppend(quota event.Quota, eventCount, byteCount int) event.Append {
	return event.Append{Writer: "depot", Quota: &event.TokenQuota{Quota: quota, CheckToken: func() error { return nil }}, EventCount: eventCount, Payload: make([]byte, byteCount)}
}

func (c *testCluster) startAppend(gatewayIndex int, request event.Append, position chain.Position) <-chan error {
	result := make(chan error, 1)
	c.gateways[gatewayIndex].AppendAll([]chain.Request{{
		Append: request, Position: position, Deadline: time.Now().Add(testTimeout), Callback: func(_ event.Receipt, err error) { result <- err },
	}})
	return result
}

type clientCounts struct{ stored, refused atomic.Int64 }

func (c *testCluster) recordResult(counts *clientCounts, err error) {
	switch {
	case c.ctx.Err() != nil:
	case err == nil:
		counts.stored.Add(1)
	case errors.Is(err, problem.QuotaExceeded) && problem.GetRetryDelay(err) > 0:
		counts.refused.Add(1)
	default:
		c.t.Errorf("an append got %v, expected a receipt or quota_exceeded with a delay", err)
	}
}

// startLoad sends the requests in turn to random gateways, whatever their results.
func (c *testCluster) startLoad(rate int, requests ...event.Append) *clientCounts {
	counts, random := new(clientCounts), rand.New(rand.NewPCG(1, 1))
	c.clients.Go(func() {
		for i := 0; notify.Sleep(c.ctx, time.Second/time.Duration(rate)); i++ {
			c.gateways[random.IntN(len(c.gateways))].Append(requests[i%len(requests)], time.Now().Add(testTimeout), func(_ event.Receipt, err error) { c.recordResult(counts, err) })
		}
	})
	return counts
}

// startProducer keeps windowCount appends of a chain unanswered, and resends all of them after a refusal.
func (c *testCluster) startProducer(gatewayIndex, windowCount int, request event.Append) *clientCounts {
	counts := new(clientCounts)
	c.clients.Go(func() {
		var window []<-chan error
		for position := (chain.Position{ChainID: chain.NewID()}); c.ctx.Err() == nil; {
			for len(window) < windowCount {
				position.Sequence = position.SettledCount + uint64(len(window))
				window = append(window, c.startAppend(gatewayIndex, request, position))
			}
			err := <-window[0]
			if c.recordResult(counts, err); err == nil {
				window, position.SettledCount = window[1:], position.SettledCount+1
			} else {
				window = nil
				notify.Sleep(c.ctx, problem.GetRetryDelay(err))
			}
		}
	})
	return counts
}

// expectRate waits for the clients, and requires count to be within a quarter of what rate permits.
func (c *testCluster) expectRate(count *atomic.Int64, rate uint64) {
	c.t.Helper()
	c.clients.Wait()
	share := float64(count.Load()) / float64(rate) / testDuration.Seconds()
	if c.t.Logf("%.2f of the rate, with %d calls to the leader", share, c.callCount.Load()); share < 0.75 || share > 1.25 {
		c.t.Errorf("the count is %d in %s, expected %d a second", count.Load(), testDuration, rate)
	}
}

func TestExcessIsRefusedAcrossGateways(t *testing.T) {
	for _, gatewayCount := range []int{1, 8, 600} {
		for _, quota := range []event.Quota{{MaxRate: 5}, {MaxRate: 300}, {MaxBytesRate: 30_000}, {MaxRate: 1000, MaxBytesRate: 10_000}} {
			t.Run(fmt.Sprint(gatewayCount, quota), func(t *testing.T) {
				runCluster(t, gatewayCount, func(c *testCluster) {
					if c.startLoad(1000, buildAppend(quota, 1, 100)); quota.MaxBytesRate > 0 {
						c.expectRate(&c.byteCount, quota.MaxBytesRate)
					} else {
						c.expectRate(&c.eventCount, quota.MaxRate)
					}
				})
			})
		}
	}
}

func TestProducersShareTheQuotaAcrossGateways(t *testing.T) {
	for _, test := range []struct {
		gatewayCount int
		roundTrip    time.Duration
	}{{1, time.Millisecond}, {8, time.Millisecond}, {8, 70 * time.Millisecond}, {600, time.Millisecond}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runCluster(t, test.gatewayCount, func(c *testCluster) {
				c.roundTrip = test.roundTrip
				quota := event.Quota{MaxRate: 1000}
				var producers []*clientCounts
				for index := range test.gatewayCount {
					producers = append(producers, c.startProducer(index, max(1000/test.gatewayCount, 1), buildAppend(quota, 1, 10)))
				}
				c.expectRate(&c.eventCount, quota.MaxRate)
				for index, counts := range producers {
					if share := c.eventCount.Load() / int64(len(producers)); counts.stored.Load() < share/4 {
						c.t.Errorf("producer %d stored %d appends, expected about %d", index, counts.stored.Load(), share)
					}
				}
			})
		})
	}
}

func TestClientWithinItsQuotaIsNeverRefused(t *testing.T) {
	for _, gatewayCount := range []int{1, 8, 600} {
		runCluster(t, gatewayCount, func(c *testCluster) {
			counts := c.startLoad(950, buildAppend(event.Quota{MaxRate: 1000}, 1, 10))
			if c.expectRate(&counts.stored, 950); counts.refused.Load() > 0 {
				c.t.Errorf("%d gateways refused %d appends", gatewayCount, counts.refused.Load())
			}
		})
	}
}

func TestAppendsThatUseDifferentLimitsGetBoth(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		quota := event.Quota{MaxRate: 1000, MaxBytesRate: 100_000}
		counts := c.startLoad(160, buildAppend(quota, 10, 10), buildAppend(quota, 1, 1000))
		if c.clients.Wait(); counts.refused.Load() > 0 {
			c.t.Errorf("%d appends were refused at 88%% and 81%% of the limits", counts.refused.Load())
		}
	})
}

func TestSteadyClientRarelyAsksTheLeader(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startLoad(1000, buildAppend(event.Quota{MaxRate: 10_000}, 1, 10))
		if c.clients.Wait(); c.callCount.Load() > 20 {
			c.t.Errorf("%d appends took %d calls, expected at most 20", c.eventCount.Load(), c.callCount.Load())
		}
	})
}

func TestSparesAddLittleToALaterBurst(t *testing.T) {
	runCluster(t, 8, func(c *testCluster) {
		request := buildAppend(event.Quota{MaxRate: 1000}, 1, 10)
		c.startLoad(300, request)
		time.Sleep(testDuration / 2)
		earlierCount := c.eventCount.Load()
		c.startLoad(20_000, request)
		if time.Sleep(100 * time.Millisecond); c.eventCount.Load()-earlierCount > 2000 {
			c.t.Errorf("the burst had %d events, expected at most 2,000", c.eventCount.Load()-earlierCount)
		}
	})
}

func TestNeitherProducersNorPlainAppendsStarveTheOthers(t *testing.T) {
	quota := event.Quota{MaxRate: 100}
	for _, eventCount := range []int{1, 500} {
		runCluster(t, 1, func(c *testCluster) {
			c.startProducer(0, 1000, buildAppend(quota, eventCount, 10))
			plain := c.startLoad(45, buildAppend(quota, 1, 10))
			if c.expectRate(&plain.stored, 45); plain.refused.Load() > 0 {
				c.t.Errorf("%d appends were refused beside a producer whose appends have %d events", plain.refused.Load(), eventCount)
			}
		})
	}
	runCluster(t, 2, func(c *testCluster) {
		c.startLoad(1000, buildAppend(quota, 1, 10))
		producer := c.startProducer(0, 1000, buildAppend(quota, 1, 10))
		if c.expectRate(&c.eventCount, quota.MaxRate); producer.stored.Load() < 375 {
			c.t.Errorf("the producer stored %d appends beside a flood, expected about 500", producer.stored.Load())
		}
	})
}

func TestProducersWithSmallAndLargeAppendsGetSimilarShares(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		quota, smallCount := event.Quota{MaxRate: 1000}, int64(0)
		c.startLoad(2000, buildAppend(quota, 1, 10))
		var small []*clientCounts
		for index := range c.gateways {
			c.startProducer(index, 5, buildAppend(quota, 100, 10))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for index := range c.gateways {
			small = append(small, c.startProducer(index, 1000, buildAppend(quota, 1, 10)))
		}
		c.expectRate(&c.eventCount, quota.MaxRate)
		for _, counts := range small {
			smallCount += counts.stored.Load()
		}
		if smallCount < 1200 {
			c.t.Errorf("the producers with small appends stored %d, expected about 2,000", smallCount)
		}
	})
}

func TestAppendAboveTheBurstIsStoredAndOwed(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		quota := event.Quota{MaxRate: 100}
		if err := <-c.startAppend(0, buildAppend(quota, 1000, 10), chain.Position{}); err != nil {
			c.t.Fatal(err)
		}
		small := buildAppend(quota, 1, 10)
		delay := problem.GetRetryDelay(<-c.startAppend(1, small, chain.Position{}))
		if delay.Round(time.Second) != 9*time.Second {
			c.t.Fatalf("the retry delay is %s, expected 9 s", delay)
		}
		otherName, otherQuota := small, buildAppend(event.Quota{MaxRate: 101}, 1, 10)
		otherName.Writer = "other"
		errs := errors.Join(<-c.startAppend(1, otherName, chain.Position{}), <-c.startAppend(1, otherQuota, chain.Position{}))
		time.Sleep(delay)
		if errs = errors.Join(errs, <-c.startAppend(1, small, chain.Position{})); errs != nil {
			c.t.Error(errs)
		}
	})
}

func TestNewLeaderGrantsOneMoreBurst(t *testing.T) {
	runCluster(t, 8, func(c *testCluster) {
		c.startLoad(1000, buildAppend(event.Quota{MaxRate: 100}, 1, 10))
		time.Sleep(testDuration / 2)
		c.leader.Store(new(Server))
		c.expectRate(&c.eventCount, 100)
	})
}

func TestSuccessorsOfARefusedAppendAreRefusedUntilItReturns(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		request := buildAppend(event.Quota{MaxRate: 1}, 6, 10)
		startAt := func(sequence uint64) <-chan error {
			return c.startAppend(0, request, chain.Position{ChainID: 1, Sequence: sequence})
		}
		first, second := startAt(0), startAt(1)
		time.Sleep(3 * time.Second)
		third := startAt(2)
		if err := <-first; err != nil {
			c.t.Fatal(err)
		}
		for sequence, err := range []error{<-second, <-third, <-startAt(3)} {
			if !errors.Is(err, problem.QuotaExceeded) {
				c.t.Errorf("append %d got %v, expected quota_exceeded", sequence+1, err)
			}
		}
		if err := <-startAt(1); err != nil || c.gateways[0].CountRefusals() != 3 {
			c.t.Errorf("the resent append got %v after %d refusals, expected a receipt after 3", err, c.gateways[0].CountRefusals())
		}
	})
}

func TestAppendWithoutAPermitIsRefusedUnsent(t *testing.T) {
	for _, callError := range []error{problem.NoQuorum, problem.OutcomeUnknown, problem.Overloaded} {
		runCluster(t, 1, func(c *testCluster) {
			c.callError.Store(&callError)
			if err := <-c.startAppend(0, buildAppend(event.Quota{MaxRate: 1}, 1, 10), chain.Position{}); !errors.Is(err, problem.NoQuorum) || c.eventCount.Load() > 0 {
				c.t.Errorf("after %v the append got %v, and %d events were sent; expected no_quorum and none", callError, err, c.eventCount.Load())
			}
			if err := <-c.startAppend(0, event.Append{EventCount: 1}, chain.Position{}); err != nil {
				c.t.Errorf("an append without a quota got %v", err)
			}
		})
	}
}

// security-3081
func TestAppendIsRefusedIfItsTokenEndsDuringTheWait(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		request := buildAppend(event.Quota{MaxRate: 1}, 1, 10)
		request.Quota.CheckToken = func() error { return problem.Unauthenticated }
		if err := <-c.startAppend(0, request, chain.Position{ChainID: 1}); !errors.Is(err, problem.Unauthenticated) || c.eventCount.Load() > 0 {
			c.t.Errorf("the append got %v, and %d events were sent; expected unauthenticated and none", err, c.eventCount.Load())
		}
	})
}

func TestBacklogOfOneNameLeavesMemoryForOthers(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		request := buildAppend(event.Quota{MaxRate: 1}, 1, 100_000)
		for chainID := range uint64(20) {
			c.startAppend(0, request, chain.Position{ChainID: 1 + chainID})
		}
		if err := <-c.startAppend(0, request, chain.Position{}); !errors.Is(err, problem.Overloaded) {
			c.t.Errorf("an append behind the backlog got %v, expected overloaded", err)
		}
		request.Writer = "other"
		if err := <-c.startAppend(0, request, chain.Position{}); err != nil {
			c.t.Error(err)
		}
	})
}
