package voter

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
)

const year = 365 * 24 * time.Hour

// clockTestVoter is a voter in this process, with a wall clock that a test can step.
type clockTestVoter struct {
	config     member.Config
	clockError atomic.Int64
	client     *client.Client
	stop       func()
}

// newClockTestVoters takes an IP address that no other test uses, so the ports stay free between restarts.
func newClockTestVoters(t *testing.T, ip string, count int) (voters []*clockTestVoter) {
	var endpoints []service.Endpoint
	for i := range count {
		reservation, err := net.Listen("tcp", ip+":0")
		if err != nil {
			t.Fatal(err)
		}
		defer reservation.Close()
		endpoints = append(endpoints, service.Endpoint{Name: fmt.Sprint("voter-", i), Address: reservation.Addr().String()})
	}
	for _, endpoint := range endpoints {
		v := new(clockTestVoter)
		v.config = member.Config{
			Role: service.RoleVoter, Name: endpoint.Name, ListenAddress: endpoint.Address, AdvertiseAddress: endpoint.Address, HTTPListenAddress: "127.0.0.1:0",
			DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Voters: endpoints, Memory: sizing.Plan{TailBytes: 1 << 20, IndexBytes: 1 << 20},
			Logger:        slog.New(slog.DiscardHandler),
			ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(v.clockError.Load())) },
		}
		var err error
		if v.client, err = client.New(client.Config{Servers: []string{endpoint.Address}, DisableDiscovery: true}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { v.client.Close() })
		voters = append(voters, v)
	}
	return voters
}

func startVoters(t *testing.T, voters ...*clockTestVoter) {
	for _, v := range voters {
		v.stop = member.StartComponent(func(ctx context.Context) {
			if err := Run(ctx, v.config); err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(v.stop)
	}
	for _, v := range voters {
		v.waitForStatus(t, func(client.Status) bool { return true })
		if err := v.client.SendClusterCommand(t.Context(), v.config.ListenAddress, client.ClusterCommand{Action: service.ActionCreate}); err != nil {
			t.Fatal(err)
		}
	}
	voters[0].waitForStatus(t, func(status client.Status) bool { return status.HasQuorum })
}

func (v *clockTestVoter) waitForStatus(t *testing.T, isExpected func(client.Status) bool) client.Status {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		status, err := v.client.GetStatus(t.Context(), v.config.ListenAddress)
		if err == nil && isExpected(status) {
			return status
		}
		if time.Now().After(deadline) {
			t.Fatalf("the status is still %+v, with error %v", status, err)
		}
	}
}

func (v *clockTestVoter) waitForWarning(t *testing.T, expected string) {
	t.Helper()
	v.waitForStatus(t, func(status client.Status) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), expected)
	})
}

// appendEvent returns the new event's timestamp.
func (v *clockTestVoter) appendEvent(t *testing.T, requestID string) time.Time {
	t.Helper()
	receipt, err := v.client.Append(t.Context(), requestID, client.Event{})
	if err != nil {
		t.Fatal(err)
	}
	for record, err := range v.client.Tail(t.Context(), receipt.Offset) {
		if err != nil {
			t.Fatal(err)
		}
		return record.Timestamp.Time()
	}
	panic("the tail ended without an error")
}

func (v *clockTestVoter) expectCorrectTimestamp(t *testing.T, requestID string) {
	t.Helper()
	if difference := time.Until(v.appendEvent(t, requestID)); difference.Abs() > time.Hour {
		t.Fatalf("the timestamp of %q is off by %s", requestID, difference)
	}
}

func TestWrongClocksOfAMinorityDoNotMoveTheLogTime(t *testing.T) {
	voters := newClockTestVoters(t, "127.0.75.1", 5)
	startVoters(t, voters...)
	leaderName := *voters[0].waitForStatus(t, func(status client.Status) bool { return status.HasQuorum }).Leader
	leaderIndex := slices.IndexFunc(voters, func(v *clockTestVoter) bool { return v.config.Name == leaderName })
	voters[0], voters[leaderIndex] = voters[leaderIndex], voters[0]

	// The log is still empty, so its last timestamp cannot hide a timestamp that is too low.
	for _, step := range []struct {
		clockError time.Duration
		direction  string
	}{{-year, "behind"}, {year, "ahead of"}} {
		for _, wrong := range voters[:2] {
			wrong.clockError.Store(int64(step.clockError))
		}
		for _, wrong := range voters[:2] {
			voters[0].waitForWarning(t, fmt.Sprintf("the clock of %s is %s %s", wrong.config.Name, year, step.direction))
		}
		voters[0].expectCorrectTimestamp(t, step.direction)
	}

	// Only one of the three restarted voters has a correct clock.
	for _, v := range slices.Backward(voters) {
		v.stop()
	}
	startVoters(t, voters[:3]...)
	voters[0].expectCorrectTimestamp(t, "after the restart")
}

func TestSingleVoterFollowsAStepOnlyAfterARestartAndReportsALogInTheFuture(t *testing.T) {
	voter := newClockTestVoters(t, "127.0.75.2", 1)[0]
	startVoters(t, voter)
	voter.expectCorrectTimestamp(t, "before")
	const step = 7 * 24 * time.Hour
	voter.clockError.Store(int64(step))
	voter.expectCorrectTimestamp(t, "held back")
	voter.waitForWarning(t, "restart the voter if the clock is right")
	if offset, isFound, err := voter.client.FindOffset(t.Context(), time.Now().Add(step-time.Hour)); offset != 1 || !isFound || err != nil {
		t.Fatalf("a read by the stepped time starts at %d (found: %t, error: %v), expected offset 1", offset, isFound, err)
	}
	voter.stop()
	startVoters(t, voter)
	future := voter.appendEvent(t, "during")
	voter.clockError.Store(0)
	if timestamp := voter.appendEvent(t, "after"); time.Until(future) < step/2 || timestamp.Before(future) {
		t.Fatalf("the timestamps are %s and then %s, expected both %s ahead", future, timestamp, step)
	}
	voter.waitForWarning(t, "is ahead of the voters' clocks")
}
