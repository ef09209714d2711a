package throttle

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

func setRequestID(request event.Append, requestID string) event.Append {
	request.RequestID = requestID
	return request
}

// hang-3102
func TestOnlyAppendsThatMayBeStoredUseTheQuota(t *testing.T) {
	for requestID := range outcomesByRequestID {
		for _, position := range []chain.Position{{}, {ChainID: 1}} {
			runCluster(t, 2, func(c *testCluster) {
				quota := event.Quota{MaxRate: 100, MaxBytesRate: 10_000}
				if err := <-c.startAppend(0, setRequestID(buildAppend(quota, 1000, 10_000), requestID), position); !errors.Is(err, outcomesByRequestID[requestID]) {
					c.t.Fatal(err)
				}
				time.Sleep(10 * c.roundTrip)
				if err := <-c.startAppend(1, buildAppend(quota, 1, 10), chain.Position{ChainID: 2}); (err != nil) != (requestID == "unknown") {
					c.t.Errorf("after 10 s of the quota with the outcome %q at %+v, an append got %v", requestID, position, err)
				}
			})
		}
	}
}

func TestAcquiredQuotaIsRefundedForDuplicatesAndUnstartedBatches(t *testing.T) {
	for _, isStarted := range []bool{false, true} {
		runCluster(t, 2, func(c *testCluster) {
			use, acquired := service.QuotaUse{TokenName: "depot", Quota: event.Quota{MaxRate: 100}, SenderID: 7, EventCount: 1000}, make(chan error, 1)
			c.gateways[0].AcquireQuota(use, time.Now().Add(testTimeout), func(err error) { acquired <- err })
			err := <-acquired
			if isStarted {
				request := setRequestID(buildAppend(use.Quota, use.EventCount, 10), "duplicate")
				request.Quota.SenderID, request.Quota.IsAcquired = use.SenderID, true
				err = errors.Join(err, <-c.startAppend(0, request, chain.Position{ChainID: 1}))
			} else {
				c.gateways[0].RefundQuota(use)
			}
			time.Sleep(10 * c.roundTrip)
			if err = errors.Join(err, <-c.startAppend(1, buildAppend(use.Quota, 1, 10), chain.Position{ChainID: 2})); err != nil {
				c.t.Errorf("with isStarted %t, 10 s of the quota were not refunded: %v", isStarted, err)
			}
		})
	}
}

func TestRunOfDuplicatesIsFastAndLeavesTheQuotaToOthers(t *testing.T) {
	for _, producerCount := range []int{1, 40} {
		runCluster(t, 2, func(c *testCluster) {
			request := buildAppend(event.Quota{MaxRate: 10}, 1, 10)
			c.roundTrip = 2 * time.Millisecond
			duplicates := c.startProducer(0, 100, setRequestID(request, "duplicate"))
			for range producerCount {
				c.startProducer(1, 1, request)
			}
			if c.expectRate(&c.eventCount, 10); duplicates.stored.Load() < 2000 {
				c.t.Errorf("beside %d producers, %d duplicates were answered, expected at least 2,000", producerCount, duplicates.stored.Load())
			}
		})
	}
}

func TestRefundsPayForNoOtherAppend(t *testing.T) {
	quota := event.Quota{MaxRate: 100, MaxBytesRate: 10_000}
	for _, duplicate := range []event.Append{buildAppend(quota, 10, 10), buildAppend(quota, 1, 1000)} {
		runCluster(t, 1, func(c *testCluster) {
			c.startLoad(1000, setRequestID(duplicate, "duplicate"), buildAppend(quota, 1, 1000), buildAppend(quota, 1, 1000))
			c.expectRate(&c.byteCount, quota.MaxBytesRate)
		})
	}
}

// hang-3103
func TestProducersTakeTurnsBehindALongDebt(t *testing.T) {
	for _, startsNewChains := range []bool{false, true} {
		runCluster(t, 4, func(c *testCluster) {
			const producerCount, appendCount, roundDuration = 120, 4, 12 * time.Second
			for index := range producerCount {
				c.clients.Go(func() {
					request, position := buildAppend(event.Quota{MaxRate: 10}, 1, 10), chain.Position{ChainID: chain.NewID()}
					if startsNewChains {
						request.Quota.SenderID = chain.NewID()
					}
					for range appendCount {
						startTime := time.Now()
						for <-c.startAppend(index%len(c.gateways), request, position) != nil && time.Since(startTime) < 2*roundDuration {
							if time.Sleep(500 * time.Millisecond); startsNewChains {
								position = chain.Position{ChainID: chain.NewID()}
							}
						}
						if wait := time.Since(startTime); wait > roundDuration*4/3 {
							c.t.Errorf("producer %d waited %s, expected about %s at most", index, wait, roundDuration)
							return
						}
						position.Sequence, position.SettledCount = position.Sequence+1, position.Sequence+1
					}
				})
			}
		})
	}
}

// hang-3104. testCluster.AppendInChain fails if it gets a successor of a refused append.
func TestEachRefusalAlsoAnswersTheSuccessors(t *testing.T) {
	for name, causeRefusal := range map[string]func(c *testCluster, first *event.Append){
		"token": func(_ *testCluster, first *event.Append) {
			first.Quota.CheckToken = func() error { return problem.NoQuorum }
		},
		"leader": func(c *testCluster, _ *event.Append) { c.callError.Store(new(error(problem.NoQuorum))) },
		"deadline": func(c *testCluster, first *event.Append) {
			if err := <-c.startAppend(0, buildAppend(first.Quota.Quota, 100, 10), chain.Position{}); err != nil {
				c.t.Fatal(err)
			}
		},
		"memory": func(c *testCluster, first *event.Append) {
			first.Payload = make([]byte, 1<<20)
			c.startAppend(0, *first, chain.Position{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				first, successor := buildAppend(event.Quota{MaxRate: 10}, 1, 10), buildAppend(event.Quota{MaxRate: 10}, 1, 10)
				causeRefusal(c, &first)
				startTime := time.Now()
				firstResult, queuedResult := c.startAppend(0, first, chain.Position{ChainID: 1}), c.startAppend(0, successor, chain.Position{ChainID: 1, Sequence: 1})
				errs := []error{<-firstResult, <-queuedResult}
				c.callError.Store(nil)
				errs = append(errs, <-c.startAppend(0, successor, chain.Position{ChainID: 1, Sequence: 2}))
				for sequence, err := range errs {
					if err == nil || errors.Is(err, problem.OutcomeUnknown) || time.Since(startTime) >= testTimeout {
						c.t.Errorf("append %d got %v within %s, expected a refusal before its deadline", sequence, err, time.Since(startTime))
					}
				}
			})
		})
	}
}
