package feed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// Caller sends requests that have one reply to the members from which a Log reads. It suits data
// that is derived from the log and that any of several members can supply. It is safe for concurrent use.
type Caller struct {
	log     *Log
	channel transport.Channel
	pool    connectionPool

	// mutex guards selector.
	mutex    sync.Mutex
	selector feedplan.SourceSelector
}

// Call is a request, and the members to send it to.
type Call struct {
	Kind    transport.Kind
	Parts   [][]byte
	Members []service.Endpoint
	// After HedgeDelay without a reply, the next member is asked too. The delay doubles with each open
	// request, because a cause that all members share gets worse with each. Timeout bounds the whole call.
	HedgeDelay, Timeout time.Duration
}

// NewCaller returns a Caller for the members that serve channel with ServeCalls.
func (l *Log) NewCaller(channel transport.Channel) *Caller {
	return &Caller{log: l, channel: channel, pool: connectionPool{dialer: l.config.Dialer}}
}

// RankMembers is feedplan.SourceSelector.RankRole for the present topology.
func (c *Caller) RankMembers(role service.Role) []service.Endpoint {
	topology := c.log.getTopology()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selector.RankRole(clock.Now(), topology, role)
}

// HasFailed reports whether member was recently unreachable or late.
func (c *Caller) HasFailed(member service.Endpoint) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selector.HasFailed(clock.Now(), member.Name)
}

// CountEarlierFollowers counts the followers whose names precede this member's, without those that have failed recently.
func (c *Caller) CountEarlierFollowers() (count int) {
	topology := c.log.getTopology()
	for _, follower := range topology.Followers {
		if follower.Name < topology.Name && !c.HasFailed(follower) {
			count++
		}
	}
	return count
}

type callResult struct {
	member service.Endpoint
	reply  transport.Frame
	err    error
}

// CallInTurn asks one member after another until accept, which runs on the calling goroutine,
// returns nil. It otherwise returns the last error.
func (c *Caller) CallInTurn(ctx context.Context, call Call, accept func(service.Endpoint, transport.Frame) error) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(ctx, call.Timeout)
	defer cancel()
	results := make(chan callResult, len(call.Members))
	lastError, remaining := errNoSource, call.Members
	for openCount := 0; openCount > 0 || len(remaining) > 0; {
		var hedge <-chan time.Time
		if len(remaining) > 0 {
			member := remaining[0]
			remaining, openCount, hedge = remaining[1:], openCount+1, time.After(call.HedgeDelay<<openCount)
			attempts.Go(func() { results <- c.callMember(ctx, member, call) })
		}
		select {
		case result := <-results:
			if result.err == nil {
				if result.err = accept(result.member, result.reply); result.err == nil {
					return nil
				}
			}
			lastError, openCount = fmt.Errorf("%s: %w", result.member.Name, result.err), openCount-1
		case <-hedge:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return lastError
}

// callMember performs one exchange, and records the member's health.
func (c *Caller) callMember(ctx context.Context, member service.Endpoint, call Call) callResult {
	startTime := time.Now()
	reply, err := c.exchangeFrames(ctx, member.Address, call)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.selector.ObserveSuccess(member.Name)
	} else if ctx.Err() == nil || time.Since(startTime) >= call.HedgeDelay {
		c.selector.ObserveFailure(clock.Now(), member.Name)
	}
	return callResult{member: member, reply: reply, err: err}
}

func (c *Caller) exchangeFrames(ctx context.Context, address string, call Call) (transport.Frame, error) {
	useConn := func(conn *sourceConn) (reply transport.Frame, err error) {
		stopCancellation := context.AfterFunc(ctx, conn.Abort)
		if err = conn.Send(call.Kind, call.Parts...); err == nil {
			reply, err = conn.Receive()
		}
		if stopCancellation() && err == nil {
			c.pool.putIdle(address, conn)
		} else {
			conn.Abort()
		}
		return reply, err
	}
	// An idle connection may date from before the member restarted.
	if conn := c.pool.takeIdle(address); conn != nil {
		if reply, err := useConn(conn); err == nil || ctx.Err() != nil {
			return reply, err
		}
	}
	conn, err := dialSource(ctx, c.pool.dialer, address, c.channel)
	if err != nil {
		return transport.Frame{}, err
	}
	return useConn(&sourceConn{Conn: conn})
}

// ServeCalls sends the result of answer for each request of a Caller, until conn ends or is idle.
func ServeCalls(conn *transport.Conn, answer func(request transport.Frame) (transport.Kind, []byte)) {
	for conn.WaitForQueue(conn.Context(), 0) == nil {
		conn.SetReceiveDeadline(time.Now().Add(peerTimeout))
		request, err := conn.Receive()
		if err != nil || conn.Send(answer(request)) != nil {
			return
		}
	}
}
