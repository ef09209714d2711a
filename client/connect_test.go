package client

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// connectClients runs connectToFirst in clientCount clients until just before connectTimeout.
// Only the second of their candidates answers, and only if isSecondReachable.
func connectClients(t *testing.T, clientCount int, isSecondReachable bool) (attemptCount, connectedCount int) {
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
		slots := make(chan struct{}, maxHedgingCount)
		for range clientCount {
			go func() {
				if _, err := (&serverSet{ctx: t.Context(), hedgeSlots: slots}).connectToFirst(t.Context(), candidates, open); err == nil {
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
	for clientCount, expectedCount := range map[int]int{1: 5, 1500: 1500 + 4*maxHedgingCount} {
		if attemptCount, connectedCount := connectClients(t, clientCount, false); attemptCount != expectedCount || connectedCount != 0 {
			t.Errorf("%d clients made %d attempts and %d connections, expected %d and 0", clientCount, attemptCount, connectedCount, expectedCount)
		}
	}
}

func TestAllClientsLeaveASilentServerBeforeItsTimeout(t *testing.T) {
	if attemptCount, connectedCount := connectClients(t, 1500, true); attemptCount != 3000 || connectedCount != 1500 {
		t.Errorf("1500 clients made %d attempts and %d connections, expected 3000 and 1500", attemptCount, connectedCount)
	}
}

func TestSilentServerRanksLastWithoutAHedgeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerSet(t.Context(), Config{Servers: []string{"silent", "second"}})
		if servers.hedgeSlots != hedgeSlots {
			t.Error("newServerSet does not use the process's hedgeSlots")
		}
		servers.hedgeSlots = make(chan struct{})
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
