package uplink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

var (
	errElected        = errors.New("the voter was elected during the dial")
	errStalled        = errors.New("the voter did not answer a ping")
	errAddressChanged = errors.New("the voter has a new address")
)

// voterPeer is the client's state for one voter. dispatcher.mutex guards the mutable fields.
type voterPeer struct {
	name string
	// redialNow interrupts the delay between dials.
	redialNow notify.Signal

	// address is empty once the name has left the table.
	address string
	// foreignAddress is where a process with this name last showed another history, until one is admitted.
	foreignAddress string
	// hasFailedComparison is true from a failed comparison of the logs at address until one succeeds.
	hasFailedComparison bool
	// The connected process has denied since disputedAt that it leads disputedTerm.
	disputedTerm event.Term
	disputedAt   clock.Instant
	disputeDelay time.Duration

	// conn is not nil while the forwarder regards the voter as connected.
	conn      *transport.Conn
	admission voterAdmission
	clock     voterClock
	// disconnect ends the current dial or connection. It never blocks.
	disconnect context.CancelCauseFunc
}

// getAddress returns "" if l is nil.
func (l *voterPeer) getAddress() string {
	if l == nil {
		return ""
	}
	return l.address
}

func (c *Client) updatePeers(ctx context.Context, group *sync.WaitGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := map[string]string{}
	for _, assignment := range c.table.assignments {
		addresses[assignment.Name] = assignment.Address
		if c.peers[assignment.Name] == nil && assignment.Address != "" {
			peer := &voterPeer{name: assignment.Name, address: assignment.Address, redialNow: notify.NewSignal(), disconnect: func(error) {}}
			c.peers[peer.name] = peer
			group.Go(func() { c.maintainConnection(ctx, peer) })
		}
	}
	for name, peer := range c.peers {
		if peer.address != addresses[name] {
			peer.address, peer.foreignAddress, peer.hasFailedComparison = addresses[name], "", false
			peer.disconnect(errAddressChanged)
			peer.redialNow.Notify()
		} else if peer.conn == nil {
			peer.redialNow.Notify()
		}
	}
}

// removeIfUnassigned reports whether peer, which has no connection, has left the table and is now forgotten.
func (c *Client) removeIfUnassigned(peer *voterPeer) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if peer.address == "" {
		delete(c.peers, peer.name)
	}
	return peer.address == ""
}

func (c *Client) maintainConnection(ctx context.Context, peer *voterPeer) {
	delay, connectTimeout := redialBackoff.Min, dialTimeout
	wasMismatched := false
	for !c.removeIfUnassigned(peer) {
		wasConnected, err := c.runConnection(ctx, peer, connectTimeout)
		if ctx.Err() != nil {
			return
		}
		leadership := c.GetLeadership()
		isNeeded := !leadership.HasQuorum || leadership.Leader == peer.name
		hasReplicaClosed := wasConnected && !isNeeded && !errors.Is(err, errStalled)
		isMismatched := isOtherHistory(err)
		if isMismatched && !wasMismatched {
			c.config.Logger.Error("a voter has another cluster ID or history; check its data directory, or after a restore or fork restart this member with the new --cluster-id",
				"voter", peer.name, "error", err)
		} else if wasConnected && !hasReplicaClosed {
			c.config.Logger.Info("uplink connection ended", "voter", peer.name, "error", err)
		}
		wasMismatched = isMismatched
		switch {
		case isNeeded && errors.Is(err, errStalled):
			connectTimeout = minConnectTimeout + rand.N(minConnectTimeout/4)
			continue
		case isNeeded && !wasConnected && os.IsTimeout(err):
			connectTimeout = min(connectTimeout+connectTimeout/connectTimeoutGrowth, dialTimeout)
			continue
		case hasReplicaClosed:
			delay = replicaRedialDelay
		case isNeeded || wasConnected:
			delay = redialBackoff.Min
		}
		connectTimeout = dialTimeout
		select {
		case <-time.After(backoff.AddJitter(delay, rand.Float64())):
			delay = redialBackoff.GetDelay(delay)
		case <-peer.redialNow:
		case <-ctx.Done():
			return
		}
	}
}

// runConnection dials the voter once, and receives from it until the connection ends.
func (c *Client) runConnection(ctx context.Context, peer *voterPeer, connectTimeout time.Duration) (wasConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.mutex.Lock()
	voter := service.Endpoint{Name: peer.name, Address: peer.address}
	peer.disconnect = cancel
	c.mutex.Unlock()
	defer func() {
		if isOtherHistory(err) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			peer.foreignAddress = voter.Address
			if errors.Is(err, errForeignHistory) && peer.address == voter.Address {
				peer.hasFailedComparison = true
			}
		}
	}()

	processNonce, err := c.findVoterProcess(voter.Name)
	if err != nil {
		return false, err
	}
	dialedAt := clock.Now()
	conn, err := c.config.dialMember(ctx, voter, transport.ChannelUplink, connectTimeout)
	if err != nil {
		return false, err
	}
	// Abort, unlike Close, keeps the kernel from delivering old copies after an outage.
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	c.applyInput(func(now clock.Instant) {
		peer.conn, peer.admission = conn, voterAdmission{}
		peer.clock = voterClock{}
		select {
		case <-peer.redialNow: // A leftover signal would skip the delay after this connection.
		default:
		}
		c.forwarder.Connect(now, peer.name)
		c.forwarder.SetRoundTrip(peer.name, now.Sub(dialedAt)/dialRoundTripCount)
	})
	cancel(c.receiveFrames(conn, peer.name, processNonce))
	c.applyInput(func(now clock.Instant) {
		peer.conn = nil
		if c.forwarder.GetLeadership().HasQuorum {
			c.leaderSeenAt = now
		}
		c.forwarder.Disconnect(now, peer.name)
	})
	return true, context.Cause(ctx)
}

func (c *ClientConfig) dialMember(ctx context.Context, member service.Endpoint, channel transport.Channel, connectTimeout time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := c.Dialer
	dialer.ConnectTimeout = connectTimeout
	conn, err := dialer.Dial(ctx, member.Address, channel)
	if err != nil {
		return nil, err
	}
	if name := conn.Peer().Name; name != member.Name {
		conn.Abort()
		return nil, fmt.Errorf("the member at %s is %q, expected %q", member.Address, name, member.Name)
	}
	// The factor leaves capacity for copies whose attempts have already ended.
	conn.SetQueueLimit(2 * c.MaxPendingBytes)
	return conn, nil
}
