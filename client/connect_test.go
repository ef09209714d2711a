package client

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// connectClients runs connectToFirst in clientCount clients until just before connectTimeout.
// Only the second of their candidates answers, and only if isSecondReachable.
func connectClients(t *testing.T, clientCount int, schedulingDelay time.Duration, isSecondReachable bool) (attemptCount, connectedCount int) {
	var attempts, connections atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		candidates := make([]server, maxDiscoveredServers)
		candidates[1].address = "second"
		open := func(_ context.Context, address string) (*session, error) {
			if attempts.Add(1); isSecondReachable && address == "second" {
				time.Sleep(20 * time.Millisecond)
				return new(session), nil
			}
			<-t.Context().Done()
			return nil, ErrUnreachable
		}
		measureDelay := func() time.Duration { return schedulingDelay }
		for range clientCount {
			go func() {
				if _, err := (&serverSet{ctx: t.Context(), measureSchedulingDelay: measureDelay}).connectToFirst(t.Context(), candidates, open); err == nil {
					connections.Add(1)
				}
			}()
		}
		time.Sleep(connectTimeout - time.Millisecond)
		attemptCount, connectedCount = int(attempts.Load()), int(connections.Load())
	})
	return attemptCount, connectedCount
}

func TestSlowHandshakesStartFewOthers(t *testing.T) {
	// 1,500 handshakes on one CPU make a runnable goroutine wait for about 500 ms.
	for schedulingDelay, expectedCount := range map[time.Duration]int{0: 5 * 1500, 100 * time.Millisecond: 3 * 1500, 500 * time.Millisecond: 1500} {
		if attemptCount, connectedCount := connectClients(t, 1500, schedulingDelay, false); attemptCount != expectedCount || connectedCount != 0 {
			t.Errorf("with a scheduling delay of %s, 1500 clients made %d attempts and %d connections, expected %d and 0", schedulingDelay, attemptCount, connectedCount, expectedCount)
		}
	}
}

// connectToSaturatedServers returns the time until the last of clientCount clients of an idle process has connected.
// Each round trip of a handshake queues for the one CPU of its server, which also serves abandoned ones.
func connectToSaturatedServers(t *testing.T, clientCount int, handshakeCPUTime, hedgeDelay time.Duration) (dialCount int, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		startTime, busyUntil := time.Now(), map[string]time.Duration{}
		open := func(ctx context.Context, address string) (*session, error) {
			for index := range handshakeRoundTripCount {
				mutex.Lock()
				if index == 0 {
					dialCount++
				}
				busyUntil[address] = max(busyUntil[address], time.Since(startTime)) + handshakeCPUTime/handshakeRoundTripCount
				delay := busyUntil[address] - time.Since(startTime)
				mutex.Unlock()
				if !notify.Sleep(ctx, delay) {
					return nil, ctx.Err()
				}
			}
			return &session{}, nil
		}
		var clients sync.WaitGroup
		for clientIndex := range clientCount {
			candidates := make([]server, maxDiscoveredServers)
			for index := range candidates {
				candidates[index].address = strconv.Itoa((clientIndex + index) % len(candidates))
			}
			time.Sleep(time.Microsecond) // Distinct start times make the order of each queue deterministic.
			clients.Go(func() {
				servers := serverSet{ctx: t.Context(), measureSchedulingDelay: func() time.Duration { return 0 }}
				race := connectionRace{candidates: candidates, open: open, hedgeDelay: hedgeDelay, recordFailure: func(string) {}}
				if _, err := servers.raceConnections(t.Context(), race); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
		duration = time.Since(startTime)
	})
	return dialCount, duration
}

// journal/decisions/client-hedging.md explains why the bounds are no lower.
func TestSaturatedServersGetBoundedDials(t *testing.T) {
	const clientCount = 1500
	for _, test := range []struct {
		handshakeCPUTime, hedgeDelay time.Duration
		maxDialCount                 int
		maxDuration                  time.Duration
	}{
		{4 * time.Millisecond, firstHedgeDelay, 1500, 129 * time.Millisecond},
		{5 * time.Millisecond, firstHedgeDelay, 1704, 161 * time.Millisecond},
		{10 * time.Millisecond, firstHedgeDelay, 3120, 481 * time.Millisecond},
		{40 * time.Millisecond, firstHedgeDelay, 6960, 3201 * time.Millisecond},
		{10 * time.Millisecond, minComparisonHedgeDelay, 1500, 321 * time.Millisecond},
		{20 * time.Millisecond, minComparisonHedgeDelay, 2700, 641 * time.Millisecond},
	} {
		dialCount, duration := connectToSaturatedServers(t, clientCount, test.handshakeCPUTime, test.hedgeDelay)
		if dialCount > test.maxDialCount || duration > test.maxDuration {
			t.Errorf("with handshakes of %s and a hedge delay of %s, %d clients made %d dials in %s, expected at most %d in %s",
				test.handshakeCPUTime, test.hedgeDelay, clientCount, dialCount, duration, test.maxDialCount, test.maxDuration)
		}
	}
}

func TestAllClientsLeaveASilentServerBeforeItsTimeout(t *testing.T) {
	for _, schedulingDelay := range []time.Duration{0, 200 * time.Millisecond} {
		if attemptCount, connectedCount := connectClients(t, 1500, schedulingDelay, true); attemptCount != 3000 || connectedCount != 1500 {
			t.Errorf("with a scheduling delay of %s, 1500 clients made %d attempts and %d connections, expected 3000 and 1500", schedulingDelay, attemptCount, connectedCount)
		}
	}
}

func TestSchedulingDelayIncludesRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const goroutineCount, runTime = 200, time.Millisecond
	var workers sync.WaitGroup
	defer workers.Wait()
	for range goroutineCount {
		workers.Go(func() {
			for startTime := time.Now(); time.Since(startTime) < runTime; {
				runtime.KeepAlive(startTime)
			}
		})
	}
	// The scheduler may resume the caller ahead of the others, so a single delay has no lower bound.
	var finished atomic.Bool
	go func() {
		workers.Wait()
		finished.Store(true)
	}()
	var longestDelay time.Duration
	for !finished.Load() {
		longestDelay = max(longestDelay, measureSchedulingDelay())
	}
	if longestDelay < runTime {
		t.Errorf("the longest scheduling delay is %s, expected at least %s", longestDelay, runTime)
	}
}

func TestSilentServerRanksLastWithoutAHedgePermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerSet(t.Context(), Config{Servers: []string{"silent", "second"}})
		servers.measureSchedulingDelay = func() time.Duration { return time.Hour }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := servers.connectToFirst(ctx, servers.listCandidates(""), func(context.Context, string) (*session, error) {
			<-t.Context().Done()
			return nil, ErrUnreachable
		})
		if first := servers.listCandidates("")[0].address; !errors.Is(err, context.DeadlineExceeded) || first != "second" {
			t.Errorf("connectToFirst returned %v and %q ranks first, expected a deadline error and \"second\"", err, first)
		}
	})
}

func TestRaceWidensAfterTwoTimeouts(t *testing.T) {
	const attemptDuration = 40 * time.Millisecond
	for silentCount, expected := range map[int]struct{ roundCount, maxAttemptCount int }{0: {1, 1}, 1: {2, 2}, 2: {3, 4}, 11: {5, 15}} {
		synctest.Test(t, func(t *testing.T) {
			var attempts atomic.Int64
			startTime := time.Now()
			_, err := (&serverSet{ctx: t.Context()}).raceConnections(t.Context(), connectionRace{
				candidates: make([]server, maxDiscoveredServers), hedgeDelay: time.Second, maxWidth: maxComparisonWidth, recordFailure: func(string) {},
				open: func(ctx context.Context, _ string) (*session, error) {
					number := int(attempts.Add(1))
					if number > silentCount+1 {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					if time.Sleep(attemptDuration); number <= silentCount {
						return nil, os.ErrDeadlineExceeded
					}
					return new(session), nil
				},
			})
			synctest.Wait()
			if roundCount := int(time.Since(startTime) / attemptDuration); err != nil || roundCount != expected.roundCount || int(attempts.Load()) > expected.maxAttemptCount {
				t.Errorf("%d silent candidates took %d rounds and %d attempts with error %v, expected %+v", silentCount, roundCount, attempts.Load(), err, expected)
			}
		})
	}
}

func TestRaceEndsAtTheDescriptorLimit(t *testing.T) {
	var attempts atomic.Int64
	_, err := (&serverSet{ctx: t.Context()}).raceConnections(t.Context(), connectionRace{
		candidates: make([]server, maxDiscoveredServers), hedgeDelay: time.Hour,
		recordFailure: func(string) { t.Error("the descriptor limit was recorded as a server's failure") },
		open: func(context.Context, string) (*session, error) {
			attempts.Add(1)
			return nil, os.NewSyscallError("socket", syscall.EMFILE)
		},
	})
	if !errors.Is(err, syscall.EMFILE) || attempts.Load() != 1 {
		t.Errorf("raceConnections returned %v after %d attempts, expected EMFILE after 1", err, attempts.Load())
	}
}

func TestLaggingServerIsDialedBeforeAShortDeadline(t *testing.T) {
	for timeout, expectedDelay := range map[time.Duration]time.Duration{3 * time.Second: 1500 * time.Millisecond, time.Minute: laggingHedgeDelays.Max} {
		synctest.Test(t, func(t *testing.T) {
			candidates := []server{{address: "silent"}, {address: "lagging", minHedgeDelay: laggingHedgeDelays.Max}}
			open := func(_ context.Context, address string) (*session, error) {
				if address == "lagging" {
					return new(session), nil
				}
				<-t.Context().Done()
				return nil, ErrUnreachable
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			_, err := (&serverSet{ctx: t.Context(), measureSchedulingDelay: func() time.Duration { return 0 }}).connectToFirst(ctx, candidates, open)
			if delay := time.Since(startTime); err != nil || delay < expectedDelay || delay > expectedDelay+firstHedgeDelay {
				t.Errorf("with a timeout of %s, the race ended after %s with error %v, expected a session after %s", timeout, delay, err, expectedDelay)
			}
		})
	}
}
