package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func (m *mesh) maintainOutbound(ctx context.Context, id raft.VoterID, lane lane) {
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, minDialInterval) {
		if dialed, ok := m.dialUntilConnected(ctx, id, lane); ok {
			m.useOutbound(ctx, id, lane, dialed)
		}
	}
}

type dialedConn struct {
	conn    *transport.Conn
	address string
}

// useOutbound returns when the connection fails, or when the voter turns out to be elsewhere.
func (m *mesh) useOutbound(ctx context.Context, id raft.VoterID, lane lane, dialed dialedConn) {
	c := m.consensus
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer dialed.conn.Abort()
	m.updatePeerLane(id, lane, func(route *peerLane) { route.outbound, route.mismatch = dialed.conn, nil })
	defer m.updatePeerLane(id, lane, func(route *peerLane) { route.outbound = nil })
	go func() {
		defer dialed.conn.Abort()
		initialAddress := m.getIncarnationAddress(id)
		var reportedVoters []service.Endpoint
		for start := time.Now(); notify.Sleep(ctx, 4*minDialInterval); {
			if lane == laneControl {
				reportedVoters = m.reportConnectedVoters(dialed.conn, reportedVoters)
			}
			address := m.getIncarnationAddress(id)
			hasMoved := initialAddress != "" && address != initialAddress
			if address != "" && address != dialed.address && (hasMoved || time.Since(start) > fallbackLifetime) {
				return
			}
		}
	}()
	if lane == lanePathCheck {
		go sendPathChecks(ctx, dialed.conn)
	}
	err := m.receiveMessages(dialed.conn, id)
	if lane == laneControl && ctx.Err() == nil {
		c.logger.Info("connection to a voter ended", "voter", c.names[id], "error", err)
	}
}

func (m *mesh) updatePeerLane(id raft.VoterID, lane lane, update func(*peerLane)) {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	update(&m.peers[id][lane])
}

func (m *mesh) getIncarnationAddress(id raft.VoterID) string {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	return m.getConfirmedAddressLocked(id)
}

// getConfirmedAddressLocked returns the address of the voter's incarnation. It returns "" for an
// inherited address, unless --voters has it too or that voter has stated it on a connection.
func (m *mesh) getConfirmedAddressLocked(id raft.VoterID) string {
	address := m.consensus.replica.GetAddress(id)
	if address != m.inherited[id].Address || address == m.peers[id][laneControl].statedAddress ||
		slices.Contains(m.host.Config.Voters, service.Endpoint{Name: m.consensus.names[id], Address: address}) {
		return address
	}
	return ""
}

func (m *mesh) listAddresses(id raft.VoterID) []string {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	return m.listAddressesLocked(id)
}

func (m *mesh) dialUntilConnected(ctx context.Context, id raft.VoterID, lane lane) (dialedConn, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan dialedConn)
	for attempt, start := 0, time.Now(); ; attempt++ {
		addresses := m.listAddresses(id)
		go func(address string) {
			conn, err := m.dialVoter(ctx, id, address)
			if err == nil || errors.Is(err, errVoterSetMismatch) || errors.Is(err, errDiverged) || errors.Is(err, transport.ErrClusterMismatch) {
				m.updatePeerLane(id, lane, func(route *peerLane) {
					// ctx has ended if another attempt has connected, and no later attempt would clear err.
					if ctx.Err() == nil {
						route.mismatch, route.mismatchAt = err, time.Now()
					}
				})
			} else if ctx.Err() == nil {
				// errPeerHistoryUnknown replaces no other mismatch, and lasts only while that voter answers.
				m.updatePeerLane(id, lane, func(route *peerLane) {
					if errors.Is(route.mismatch, errPeerHistoryUnknown) {
						route.mismatch = nil
					}
					if route.mismatch == nil && ctx.Err() == nil && errors.Is(err, errPeerHistoryUnknown) {
						route.mismatch = err
					}
				})
			}
			if err == nil {
				select {
				case connected <- dialedConn{conn: conn, address: address}:
				case <-ctx.Done():
					conn.Close()
				}
			}
		}(addresses[attempt%len(addresses)])
		select {
		case dialed := <-connected:
			return dialed, true
		case <-ctx.Done():
			return dialedConn{}, false
		case <-m.peers[id][lane].redial:
		case <-time.After(min(max(time.Since(start)/40, minDialInterval), maxDialInterval)):
		}
	}
}

func (m *mesh) dialVoter(ctx context.Context, id raft.VoterID, address string) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := m.host.Dialer.Dial(ctx, address, transport.ChannelRaft)
	if err != nil {
		return nil, err
	}
	if name := conn.Peer().Name; name != m.consensus.names[id] {
		err = fmt.Errorf("%w: the member at %s is %q", errVoterSetMismatch, address, name)
	} else if address, err = m.admitVoter(conn); err == nil {
		m.recordAdmission(id, conn, address)
		err = transport.SetSocketOption(conn.SyscallConn(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
