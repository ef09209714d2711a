package uplink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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

// relayLink selects a gateway's relay, and keeps the connection to it. dispatcher.mutex guards the mutable fields.
type relayLink struct {
	*dispatcher
	config        *ClientConfig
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
	// isAdmitted is true once the connected relay has followed the same leader as this member. Gossip may
	// list a gateway of a copy of the cluster, which would store appends there.
	isAdmitted bool
}

// updateTarget runs on each announcement, so it follows the member list within a second.
func (r *relayLink) updateTarget(now clock.Instant) {
	mode := r.config.RelayMode
	isStandby := mode == RelayAuto && !r.forwarder.IsLeaderBusy(now)
	var gateways, zonePeers []service.Endpoint
	if mode != RelayNever && (!isStandby || r.isLeaderRemote) {
		gateways, zonePeers = r.config.ListGateways()
	}
	// Without a leader, no relay has a route.
	isUsable := r.forwarder.IsRelayUsable() || !r.forwarder.GetLeadership().HasQuorum
	avoidedNames := r.avoidance.ObserveRelay(now, r.target.Name, isUsable)
	hasListChanged := !slices.Equal(gateways, r.gateways) || !slices.Equal(zonePeers, r.zonePeers)
	if isStandby != r.isStandby || hasListChanged || !slices.Equal(avoidedNames, r.avoidedNames) {
		selectRelay, standbyInterval := forward.SelectRelay, time.Duration(0)
		if isStandby {
			selectRelay, standbyInterval = forward.SelectStandbyRelay, forward.GetStandbyInterval(len(gateways))
		}
		r.gateways, r.zonePeers, r.isStandby, r.avoidedNames = gateways, zonePeers, isStandby, avoidedNames
		r.target = selectRelay(r.config.Dialer.Identity.Name, gateways, zonePeers, avoidedNames...)
		r.targetChanged.Notify()
		r.forwarder.SetStandbyInterval(standbyInterval)
	}
	r.forwarder.SetRelay(r.target.Name)
}

func (r *relayLink) maintainConnection(ctx context.Context) {
	for ctx.Err() == nil {
		r.mutex.Lock()
		target := r.target
		r.mutex.Unlock()
		var redialTimer <-chan time.Time
		if target.Name != "" {
			r.config.Logger.Debug("relay connection ended", "relay", target.Name, "error", r.runConnection(ctx, target))
			redialTimer = time.After(backoff.AddJitter(redialBackoff.Min, rand.Float64()))
		}
		select {
		case <-redialTimer:
		case <-r.targetChanged:
		case <-ctx.Done():
		}
	}
}

// runConnection dials the relay once, and receives from it until the connection ends.
func (r *relayLink) runConnection(ctx context.Context, target service.Endpoint) error {
	conn, err := r.config.dialMember(ctx, target, transport.ChannelRelay, dialTimeout)
	if err != nil {
		return err
	}
	defer conn.Abort()
	if conn.Version() < wire.Version4 {
		return fmt.Errorf("the relay has wire version %d, expected %d", conn.Version(), wire.Version4)
	}
	defer context.AfterFunc(ctx, conn.Abort)()
	r.applyInput(func(now clock.Instant) {
		r.relayConn, r.isAdmitted = conn, false
		r.forwarder.ConnectRelay(now, target.Name)
	})
	defer r.applyInput(func(now clock.Instant) {
		r.relayConn = nil
		r.forwarder.DisconnectRelay(now)
	})
	for reply := new(block.Reply); err == nil; {
		var frame transport.Frame
		if frame, err = conn.Receive(); err == nil {
			err = r.handleFrame(frame, reply)
		}
	}
	return err
}

func (r *relayLink) handleFrame(frame transport.Frame, reply *block.Reply) error {
	switch frame.Kind {
	case kindBlockReply:
		err := reply.Decode(frame.Payload)
		if err == nil {
			r.applyInput(func(now clock.Instant) { r.forwarder.ReceiveRelayReply(now, reply) })
		}
		return err
	case kindPong:
		pong, err := decodePong(frame.Payload)
		if err == nil {
			r.applyInput(func(now clock.Instant) { r.deliverPongLocked(now, pong) })
		}
		return err
	}
	return fmt.Errorf("unexpected frame kind %d", frame.Kind)
}

func (r *relayLink) deliverPongLocked(now clock.Instant, pong relayPong) {
	r.isAdmitted = r.isAdmitted || pong.leaderHash != 0 && pong.leaderHash == r.getLeaderHashLocked()
	pong.HasRoute = pong.HasRoute && r.isAdmitted
	r.forwarder.ReceivePong(now, pong.Pong)
}
