package uplink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// RelayMode is when a gateway sends its appends through a relay.
type RelayMode uint8

// The modes. journal/decisions/relays.md compares them.
const (
	// RelayAuto uses a relay while the leader is on another host, and is busy or about to be.
	RelayAuto RelayMode = iota
	// RelayAlways saves the leader's CPU at any load. It is not the default, because the hop adds
	// latency where packets are cheap. Use it to test relays on one machine.
	RelayAlways
	// RelayNever sends every append to a voter. It is not the default, because the leader then
	// handles several packets for each append. Use it if no gateway may delay or refuse another's appends.
	RelayNever
)

var relayModeNames = []string{RelayAuto: "auto", RelayAlways: "always", RelayNever: "never"}

// MarshalText implements encoding.TextMarshaler.
func (m RelayMode) MarshalText() ([]byte, error) { return []byte(relayModeNames[m]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *RelayMode) UnmarshalText(text []byte) error {
	index := slices.Index(relayModeNames, string(text))
	if index < 0 {
		return errors.New("use auto, always or never")
	}
	*m = RelayMode(index)
	return nil
}

// relayPeer is the client's state for its relay. Client.mutex guards the mutable fields.
type relayPeer struct {
	targetChanged notify.Signal

	// target is the relay that was selected from gateways without avoidedNames, or the zero value.
	target              service.Endpoint
	gateways, zonePeers []service.Endpoint
	avoidedNames        []string
	avoidance           forward.RelayAvoidance
	// isStandby is true while the leader is not busy; see forward.SelectStandbyRelay.
	isStandby bool
	// isLeaderRemote is true if the last known leader is on another host.
	isLeaderRemote bool
	// conn is not nil while the forwarder regards a relay as connected.
	conn *transport.Conn
	// isAdmitted is true once the connected relay has followed the same leader as this member. Gossip may
	// list a gateway of a copy of the cluster, which would store appends there.
	isAdmitted bool
}

// updateRelay runs on each announcement, so it follows the member list within a second.
func (c *Client) updateRelay(now clock.Instant) {
	relay, mode := &c.relay, c.config.RelayMode
	isStandby := mode == RelayAuto && !c.forwarder.IsLeaderBusy(now)
	var gateways, zonePeers []service.Endpoint
	if mode != RelayNever && (!isStandby || relay.isLeaderRemote) {
		gateways, zonePeers = c.config.ListGateways()
	}
	// Without a leader, no relay has a route.
	isUsable := c.forwarder.IsRelayUsable() || !c.forwarder.GetLeadership().HasQuorum
	avoidedNames := relay.avoidance.ObserveRelay(now, relay.target.Name, isUsable)
	hasListChanged := !slices.Equal(gateways, relay.gateways) || !slices.Equal(zonePeers, relay.zonePeers)
	if isStandby != relay.isStandby || hasListChanged || !slices.Equal(avoidedNames, relay.avoidedNames) {
		selectRelay, standbyInterval := forward.SelectRelay, time.Duration(0)
		if isStandby {
			selectRelay, standbyInterval = forward.SelectStandbyRelay, forward.GetStandbyInterval(len(gateways))
		}
		relay.gateways, relay.zonePeers, relay.isStandby, relay.avoidedNames = gateways, zonePeers, isStandby, avoidedNames
		relay.target = selectRelay(c.config.Dialer.Identity.Name, gateways, zonePeers, avoidedNames...)
		relay.targetChanged.Notify()
		c.forwarder.SetStandbyInterval(standbyInterval)
	}
	c.forwarder.SetRelay(relay.target.Name)
}

func (c *Client) maintainRelayConnection(ctx context.Context) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		target := c.relay.target
		c.mutex.Unlock()
		var redialTimer <-chan time.Time
		if target.Name != "" {
			c.config.Logger.Debug("relay connection ended", "relay", target.Name, "error", c.runRelayConnection(ctx, target))
			redialTimer = time.After(backoff.AddJitter(redialBackoff.Min, rand.Float64()))
		}
		select {
		case <-redialTimer:
		case <-c.relay.targetChanged:
		case <-ctx.Done():
		}
	}
}

// runRelayConnection dials the relay once, and receives from it until the connection ends.
func (c *Client) runRelayConnection(ctx context.Context, target service.Endpoint) error {
	conn, err := c.dialMember(ctx, target, transport.ChannelRelay, dialTimeout)
	if err != nil {
		return err
	}
	defer conn.Abort()
	if conn.Version() < wire.Version4 {
		return fmt.Errorf("the relay has wire version %d, expected %d", conn.Version(), wire.Version4)
	}
	defer context.AfterFunc(ctx, conn.Abort)()
	c.applyInput(func(now clock.Instant) {
		c.relay.conn, c.relay.isAdmitted = conn, false
		c.forwarder.ConnectRelay(now, target.Name)
	})
	defer c.applyInput(func(now clock.Instant) {
		c.relay.conn = nil
		c.forwarder.DisconnectRelay(now)
	})
	for reply := new(block.Reply); err == nil; {
		var frame transport.Frame
		if frame, err = conn.Receive(); err == nil {
			err = c.handleRelayFrame(frame, reply)
		}
	}
	return err
}

func (c *Client) handleRelayFrame(frame transport.Frame, reply *block.Reply) error {
	switch frame.Kind {
	case kindBlockReply:
		err := reply.Decode(frame.Payload)
		if err == nil {
			c.applyInput(func(now clock.Instant) { c.forwarder.ReceiveRelayReply(now, reply) })
		}
		return err
	case kindPong:
		pong, err := decodePong(frame.Payload)
		if err == nil {
			c.applyInput(func(now clock.Instant) { c.deliverPongLocked(now, pong) })
		}
		return err
	}
	return fmt.Errorf("unexpected frame kind %d", frame.Kind)
}

func (c *Client) deliverPongLocked(now clock.Instant, pong relayPong) {
	c.relay.isAdmitted = c.relay.isAdmitted || pong.leaderHash != 0 && pong.leaderHash == c.getLeaderHashLocked()
	pong.HasRoute = pong.HasRoute && c.relay.isAdmitted
	c.forwarder.ReceivePong(now, pong.Pong)
}

// GetLeaderHash identifies the leader by its term, name and address. It returns 0 without a leader.
func (c *Client) GetLeaderHash() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLeaderHashLocked()
}

func (c *Client) getLeaderHashLocked() uint64 {
	leadership := c.forwarder.GetLeadership()
	if !leadership.HasQuorum {
		return 0
	}
	return xxh3.HashStringSeed(leadership.Leader+"="+c.peers[leadership.Leader].getAddress(), uint64(leadership.Term))
}
