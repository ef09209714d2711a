package voter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
)

var (
	errOtherProcess = errors.New("the process has another name or address than the slot")
	// errUnlisted accompanies errVoterSetMismatch in an empty process whose peer is in a cluster.
	errUnlisted = errors.New("the cluster has no slot with this process's name and address")
)

// isMismatch reports whether a dial has reached a process that cannot be part of this cluster.
func isMismatch(err error) bool {
	return errors.Is(err, errVoterSetMismatch) || errors.Is(err, errDiverged) || errors.Is(err, transport.ErrClusterMismatch)
}

type dialedConn struct {
	conn *transport.Conn
	peer *peerProcess
}

func (m *mesh) maintainOutbound(ctx context.Context, slot raft.VoterID, lane lane) {
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, minDialInterval) {
		if dialed, ok := m.dialUntilConnected(ctx, slot, lane); ok {
			m.useOutbound(ctx, slot, lane, dialed)
		}
	}
}

// useOutbound returns when the connection fails, or when refreshRoutesLocked ends it.
func (m *mesh) useOutbound(ctx context.Context, slot raft.VoterID, lane lane, dialed dialedConn) {
	c := m.consensus
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer dialed.conn.Abort()
	context.AfterFunc(ctx, dialed.conn.Abort)
	// An empty process with other names stays connected, so that the cluster lists it as a learner.
	if dialed.peer.slot == raft.NoVoter {
		_ = m.receiveMessages(dialed.conn, dialed.peer)
		return
	}
	if !m.attachOutbound(slot, lane, dialed) {
		return
	}
	defer m.updatePeerLane(slot, lane, func(route *peerLane) { route.outbound = nil })
	if lane == lanePathCheck {
		go sendPathChecks(ctx, dialed.conn)
	}
	err := m.receiveMessages(dialed.conn, dialed.peer)
	if lane == laneControl && ctx.Err() == nil {
		c.logger.Info("connection to a voter ended", "voter", dialed.peer.Name, "error", err)
	}
}

// attachOutbound keeps the process of the control lane while that is connected, because a host name may lead to two.
func (m *mesh) attachOutbound(slot raft.VoterID, lane lane, dialed dialedConn) (isAttached bool) {
	c := m.consensus
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.peers[slot][laneControl].outbound != nil && m.reached[slot].nonce != dialed.peer.nonce {
		return false
	}
	route := &m.peers[slot][lane]
	route.outbound, route.process, route.attachedAt, route.mismatch = dialed.conn, dialed.peer, time.Now(), nil
	wasMutual := m.reached[slot].isMutual && m.reached[slot].nonce == dialed.peer.nonce
	m.reached[slot] = *dialed.peer
	m.reached[slot].isMutual = wasMutual
	m.updateMutualLocked(slot)
	c.features.observeVoter(slot, dialed.conn.Version())
	c.node.Paths.SetChecked(slot, true)
	m.refreshRoutesLocked()
	return true
}

func (m *mesh) updatePeerLane(slot raft.VoterID, lane lane, update func(*peerLane)) {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	update(&m.peers[slot][lane])
}

func (m *mesh) listAddresses(slot raft.VoterID) []string {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	return m.listAddressesLocked(slot)
}

func (m *mesh) dialUntilConnected(ctx context.Context, slot raft.VoterID, lane lane) (dialedConn, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan dialedConn)
	dialOnce := func(address string) {
		dialed, err := m.dialSlot(ctx, slot, address)
		m.updatePeerLane(slot, lane, func(route *peerLane) {
			// ctx has ended if another attempt has connected, and no later attempt would clear err.
			if ctx.Err() == nil && isMismatch(err) {
				route.mismatch, route.mismatchAt = err, time.Now()
			}
		})
		if dialed.conn != nil {
			select {
			case connected <- dialed:
			case <-ctx.Done():
				dialed.conn.Close()
			}
		}
	}
	var nextRedialTime time.Time
	for attempt, start := 0, time.Now(); ; attempt++ {
		if addresses := m.listAddresses(slot); len(addresses) > 0 {
			go dialOnce(addresses[attempt%len(addresses)])
		}
		select {
		case dialed := <-connected:
			return dialed, true
		case <-ctx.Done():
			return dialedConn{}, false
		case <-m.peers[slot][lane].redial:
			// A process that this voter refuses would otherwise trigger dials without a pause, and get them in turn.
			select {
			case dialed := <-connected:
				return dialed, true
			case <-time.After(time.Until(nextRedialTime)):
			}
			nextRedialTime = time.Now().Add(min(time.Since(start)/40, minDialInterval))
		case <-time.After(min(max(time.Since(start)/40, minDialInterval), maxDialInterval)):
		}
	}
}

// dialSlot returns a connection together with errVoterSetMismatch if this process may be a learner with a new name.
func (m *mesh) dialSlot(ctx context.Context, slot raft.VoterID, address string) (dialedConn, error) {
	dialed, err := m.dialProcess(ctx, address, raft.NoVoter)
	if err != nil {
		return dialedConn{}, err
	}
	peer := dialed.peer
	m.consensus.mutex.Lock()
	isSlotProcess := m.isSlotProcessLocked(slot, peer)
	m.consensus.mutex.Unlock()
	switch {
	case isSlotProcess:
		return dialed, nil
	case peer.voterSet != m.voterSet:
		err = fmt.Errorf("%w: it has the names %.400q, and this voter has %q", errVoterSetMismatch, peer.voterSet, m.voterSet)
		if m.isEmpty && m.host.Identity.ClusterID().IsZero() && !peer.table.clusterID.IsZero() {
			return dialed, fmt.Errorf("%w: %w", errUnlisted, err)
		}
	case peer.slot != slot:
		err = fmt.Errorf("%w: the member at %s is %q", errVoterSetMismatch, address, peer.Name)
	default:
		err = errOtherProcess
	}
	dialed.conn.Close()
	return dialedConn{}, err
}

// dialProcess returns a connection to whichever voter process runs at address.
func (m *mesh) dialProcess(ctx context.Context, address string, invitedSlot raft.VoterID) (dialedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := m.host.Dialer.Dial(ctx, address, transport.ChannelRaft)
	if err != nil {
		return dialedConn{}, err
	}
	peer, err := m.admitProcess(conn, address, invitedSlot)
	if err == nil {
		err = transport.SetSocketOption(conn.SyscallConn(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	}
	if err != nil {
		conn.Close()
		return dialedConn{}, err
	}
	return dialedConn{conn: conn, peer: peer}, nil
}
