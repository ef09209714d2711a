package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// dialTimeout outlasts a tolerated pause of the other voter.
	dialTimeout = 2 * time.Second
	// Dials overlap, because a lost SYN is repeated only after a second. The interval between
	// them grows with the length of the outage.
	minDialInterval = 25 * time.Millisecond
	maxDialInterval = 500 * time.Millisecond
	// unacknowledgedTimeout replaces a connection instead of waiting for TCP's backoff, which
	// would stretch an outage of 900 ms to 1.4 s and so cause an election. It counts from the first
	// retransmission, so 500 ms can keep a connection for longer than raft.PauseTimeout.
	unacknowledgedTimeout = 250 * time.Millisecond
	// fallbackLifetime bounds a connection to an address other than that of the voter's incarnation.
	fallbackLifetime = 2 * time.Second
)

func (l *links) maintainOutbound(ctx context.Context, id raft.VoterID, lane lane) {
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, minDialInterval) {
		if l.isRetired() {
			continue
		}
		if dialed, ok := l.dialUntilConnected(ctx, id, lane); ok {
			l.useOutbound(ctx, id, lane, dialed)
		}
	}
}

type dialedConn struct {
	conn    *transport.Conn
	address string
}

// useOutbound returns when the connection fails, or when the voter turns out to be elsewhere.
func (l *links) useOutbound(ctx context.Context, id raft.VoterID, lane lane, dialed dialedConn) {
	c := l.consensus
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer dialed.conn.Abort()
	l.updateLink(id, lane, func(route *link) { route.outbound = dialed.conn })
	defer l.updateLink(id, lane, func(route *link) { route.outbound = nil })
	go func() {
		defer dialed.conn.Abort()
		initialAddress := l.getIncarnationAddress(id)
		for start := time.Now(); notify.Sleep(ctx, 4*minDialInterval); {
			address := l.getIncarnationAddress(id)
			hasMoved := initialAddress != "" && address != initialAddress
			if address != "" && address != dialed.address && (hasMoved || time.Since(start) > fallbackLifetime) {
				return
			}
		}
	}()
	err := l.receiveMessages(dialed.conn, id)
	if lane == laneControl && ctx.Err() == nil {
		c.logger.Info("connection to a voter ended", "voter", c.names[id], "error", err)
	}
}

func (l *links) updateLink(id raft.VoterID, lane lane, update func(*link)) {
	l.consensus.mutex.Lock()
	defer l.consensus.mutex.Unlock()
	update(&l.peers[id][lane])
}

func (l *links) getIncarnationAddress(id raft.VoterID) string {
	l.consensus.mutex.Lock()
	defer l.consensus.mutex.Unlock()
	return l.getConfirmedAddressLocked(id)
}

// getConfirmedAddressLocked returns the address of the voter's incarnation. It returns "" for an
// inherited address, unless --voters has it too or that voter has stated it on a connection.
func (l *links) getConfirmedAddressLocked(id raft.VoterID) string {
	address := l.consensus.replica.GetAddress(id)
	if address != l.inherited[id].Address || address == l.peers[id][laneControl].statedAddress ||
		slices.Contains(l.host.Config.Voters, service.Endpoint{Name: l.consensus.names[id], Address: address}) {
		return address
	}
	return ""
}

// listAddresses puts the address of the voter's incarnation first. It is outdated only while
// that voter moves, and --voters is outdated after a takeover.
func (l *links) listAddresses(id raft.VoterID) []string {
	var addresses []string
	name := l.consensus.names[id]
	incarnation := []service.Endpoint{{Name: name, Address: l.getIncarnationAddress(id)}}
	for _, voter := range slices.Concat(incarnation, l.host.Config.Voters, l.host.ListEndpoints(service.RoleVoter)) {
		if voter.Name == name && voter.Address != "" && !slices.Contains(addresses, voter.Address) {
			addresses = append(addresses, voter.Address)
		}
	}
	return addresses
}

func (l *links) dialUntilConnected(ctx context.Context, id raft.VoterID, lane lane) (dialedConn, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan dialedConn)
	for attempt, start := 0, time.Now(); ; attempt++ {
		addresses := l.listAddresses(id)
		go func(address string) {
			conn, err := l.dialVoter(ctx, id, address)
			if err == nil || errors.Is(err, errVoterSetMismatch) || errors.Is(err, errDiverged) || errors.Is(err, transport.ErrClusterMismatch) {
				l.updateLink(id, lane, func(route *link) { route.mismatch = err })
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
		case <-l.peers[id][lane].redial:
		case <-time.After(min(max(time.Since(start)/40, minDialInterval), maxDialInterval)):
		}
	}
}

func (l *links) dialVoter(ctx context.Context, id raft.VoterID, address string) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := l.host.Dialer.Dial(ctx, address, transport.ChannelRaft)
	if err != nil {
		return nil, err
	}
	if name := conn.Peer().Name; name != l.consensus.names[id] {
		err = fmt.Errorf("%w: the member at %s is %q", errVoterSetMismatch, address, name)
	} else if address, err = l.admitVoter(conn); err == nil {
		l.recordAdmission(id, conn, address)
		err = transport.SetSocketOption(conn.SyscallConn(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
