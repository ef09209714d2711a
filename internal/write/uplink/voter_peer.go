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

// voterPeer is the client's state for one voter. Client.mutex guards the mutable fields.
type voterPeer struct {
	name string
	// redialNow interrupts the delay between dials.
	redialNow notify.Signal

	// address is dialed unless it is empty; see selectAddressLocked.
	address, gossipAddress string
	usesSuggestion         bool
	// foreignAddress is where a process with this name last showed another history, until one is admitted.
	foreignAddress string
	// isMoveUnconfirmed is true if the reason for foreignAddress was errUnconfirmedMove.
	isMoveUnconfirmed bool
	// incarnationNonce is the last with which this voter announced addresses that agree with the stated ones, or 0.
	incarnationNonce uint64
	// The connected process has denied since disputedAt that it leads disputedTerm.
	disputedTerm event.Term
	disputedAt   clock.Instant
	disputeDelay time.Duration

	// conn is not nil while the forwarder regards the voter as connected.
	conn      *transport.Conn
	admission voterAdmission
	// dialedAddress is that of conn.
	dialedAddress string
	// disconnect ends the current dial or connection. It never blocks, and is nil until there is an address.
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
	voters := c.config.ListVoters()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ensurePeer := func(name string) *voterPeer {
		if c.peers[name] == nil {
			c.peers[name] = &voterPeer{name: name, redialNow: notify.NewSignal()}
		}
		return c.peers[name]
	}
	for _, voter := range voters {
		ensurePeer(voter.Name).gossipAddress = voter.Address
	}
	for name := range c.stated.byName {
		ensurePeer(name)
	}
	for name := range c.stated.suggested {
		ensurePeer(name)
	}
	for _, peer := range c.peers {
		previous := peer.address
		switch peer.address = c.selectAddressLocked(peer); {
		case peer.disconnect == nil && peer.address != "":
			peer.disconnect = func(error) {}
			group.Go(func() { c.maintainConnection(ctx, peer) })
		case peer.disconnect == nil:
		case peer.address != previous:
			peer.disconnect(errAddressChanged)
			peer.redialNow.Notify()
		case peer.conn == nil:
			peer.redialNow.Notify()
		}
	}
}

func (c *Client) maintainConnection(ctx context.Context, peer *voterPeer) {
	delay, connectTimeout := redialBackoff.Min, dialTimeout
	wasMismatched := false
	for {
		wasConnected, err := c.runConnection(ctx, peer, connectTimeout)
		if ctx.Err() != nil {
			return
		}
		leadership := c.GetLeadership()
		isNeeded := !leadership.HasQuorum || leadership.Leader == peer.name
		hasReplicaClosed := wasConnected && !isNeeded && !errors.Is(err, errStalled)
		isMismatched := isOtherHistory(err)
		if isMismatched || !wasConnected {
			c.alternateAddress(peer)
		}
		if isMismatched && !wasMismatched {
			c.config.Logger.Error("a voter belongs to another cluster or to a copy of this one; check its data directory, or restart this member if the cluster was recreated",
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
			peer.foreignAddress, peer.isMoveUnconfirmed = voter.Address, errors.Is(err, errUnconfirmedMove)
		}
	}()

	processNonce, err := c.findVoterProcess(voter.Name)
	if err != nil {
		return false, err
	}
	conn, err := c.dialMember(ctx, voter, transport.ChannelUplink, connectTimeout)
	if err != nil {
		return false, err
	}
	// Abort, unlike Close, keeps the kernel from delivering old copies after an outage.
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	c.applyInput(func(now clock.Instant) {
		peer.conn, peer.admission, peer.dialedAddress = conn, voterAdmission{}, voter.Address
		select {
		case <-peer.redialNow: // A leftover signal would skip the delay after this connection.
		default:
		}
		c.forwarder.Connect(now, peer.name)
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

func (c *Client) dialMember(ctx context.Context, member service.Endpoint, channel transport.Channel, connectTimeout time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := c.config.Dialer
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
	conn.SetQueueLimit(2 * c.config.MaxPendingBytes)
	return conn, nil
}

func (c *Client) getKernelSilence(voter string, sincePing time.Duration) time.Duration {
	return c.peers[voter].conn.GetKernelSilence(sincePing)
}
