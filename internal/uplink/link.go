package uplink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/backoff"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// dialTimeout outlasts a tolerated pause of the voter, and ends before TCP's backoff grows.
	dialTimeout = 2 * time.Second
	// A needed voter that does not answer a SYN is redialed after minConnectTimeout, because TCP
	// repeats a SYN only after a second. The timeout grows by 1/connectTimeoutGrowth each time, so that
	// it comes to exceed any round trip.
	minConnectTimeout    = 50 * time.Millisecond
	connectTimeoutGrowth = 8
	// replicaRedialDelay is the first delay after a voter that is not needed closed the connection.
	// All members lose it at once. Gossip of its restart, or its election, ends the delay early.
	replicaRedialDelay = 2 * time.Second
)

// redialBackoff's minimum keeps hundreds of members from dialing a dead leader during the election.
// The delay stays there for a voter that this member needs.
var redialBackoff = backoff.Policy{Min: 250 * time.Millisecond, Max: 4 * time.Second}

var (
	errElected        = errors.New("the voter was elected during the dial")
	errStalled        = errors.New("the voter did not answer a ping")
	errAddressChanged = errors.New("the voter has a new address")
)

// voterLink is the client's state for one voter. Client.mutex guards the mutable fields.
type voterLink struct {
	name string
	// redialNow interrupts the delay between dials.
	redialNow notify.Signal

	// address is dialed unless it is empty; see selectAddressLocked.
	address, gossipAddress string
	usesSuggestion         bool
	// foreignAddress is where a process with this name last showed another history, until one is admitted.
	foreignAddress string
	// The connected process has denied since disputedAt that it leads disputedTerm.
	disputedTerm event.Term
	disputedAt   clock.Instant
	disputeDelay time.Duration

	// conn is not nil while the forwarder regards the voter as connected.
	conn      *transport.Conn
	admission voterAdmission
	// disconnect ends the current dial or connection. It never blocks, and is nil until there is an address.
	disconnect context.CancelCauseFunc
}

// getAddress returns "" if l is nil.
func (l *voterLink) getAddress() string {
	if l == nil {
		return ""
	}
	return l.address
}

func (c *Client) updateLinks(ctx context.Context, group *sync.WaitGroup) {
	voters := c.config.ListVoters()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ensureLink := func(name string) *voterLink {
		if c.links[name] == nil {
			c.links[name] = &voterLink{name: name, redialNow: notify.NewSignal()}
		}
		return c.links[name]
	}
	for _, voter := range voters {
		ensureLink(voter.Name).gossipAddress = voter.Address
	}
	for name := range c.stated.byName {
		ensureLink(name)
	}
	for name := range c.stated.suggested {
		ensureLink(name)
	}
	for _, link := range c.links {
		previous := link.address
		switch link.address = c.selectAddressLocked(link); {
		case link.disconnect == nil && link.address != "":
			link.disconnect = func(error) {}
			group.Go(func() { c.maintainLink(ctx, link) })
		case link.disconnect == nil:
		case link.address != previous:
			link.disconnect(errAddressChanged)
			link.redialNow.Notify()
		case link.conn == nil:
			link.redialNow.Notify()
		}
	}
}

func (c *Client) maintainLink(ctx context.Context, link *voterLink) {
	delay, connectTimeout := redialBackoff.Min, dialTimeout
	wasMismatched := false
	for {
		wasConnected, err := c.runConnection(ctx, link, connectTimeout)
		if ctx.Err() != nil {
			return
		}
		leadership := c.GetLeadership()
		isNeeded := !leadership.HasQuorum || leadership.Leader == link.name
		hasReplicaClosed := wasConnected && !isNeeded && !errors.Is(err, errStalled)
		isMismatched := isOtherHistory(err)
		if isMismatched || !wasConnected {
			c.alternateAddress(link)
		}
		if isMismatched && !wasMismatched {
			c.config.Logger.Error("a voter belongs to another cluster or to a copy of this one; check its data directory, or restart this member if the cluster was recreated",
				"voter", link.name, "error", err)
		} else if wasConnected && !hasReplicaClosed {
			c.config.Logger.Info("uplink connection ended", "voter", link.name, "error", err)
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
		case <-link.redialNow:
		case <-ctx.Done():
			return
		}
	}
}

// runConnection dials the voter once, and receives from it until the connection ends.
func (c *Client) runConnection(ctx context.Context, link *voterLink, connectTimeout time.Duration) (wasConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.mutex.Lock()
	voter := service.Endpoint{Name: link.name, Address: link.address}
	link.disconnect = cancel
	c.mutex.Unlock()
	defer func() {
		if isOtherHistory(err) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			link.foreignAddress = voter.Address
		}
	}()

	conn, err := c.dialMember(ctx, voter, transport.ChannelUplink, connectTimeout)
	if err != nil {
		return false, err
	}
	// Abort, unlike Close, keeps the kernel from delivering old copies after an outage.
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	c.applyInput(func(now clock.Instant) {
		link.conn, link.admission = conn, voterAdmission{}
		select {
		case <-link.redialNow: // A leftover signal would skip the delay after this connection.
		default:
		}
		c.forwarder.Connect(now, link.name)
	})
	cancel(c.receiveFrames(conn, link.name))
	c.applyInput(func(now clock.Instant) {
		link.conn = nil
		if c.forwarder.GetLeadership().HasQuorum {
			c.leaderSeenAt = now
		}
		c.forwarder.Disconnect(now, link.name)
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
	return c.links[voter].conn.GetKernelSilence(sincePing)
}
