package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/member"
)

// The frames of transport.ChannelRaft after those of admitProcess.
const (
	// frameMessage is a raft.Message followed by its batches.
	frameMessage transport.Kind = 2
	// frameVersion3Voters lists the voters that are connected to a peer of wire.Version3. It is ignored.
	frameVersion3Voters transport.Kind = 24
)

// lane separates batches from heartbeats and votes, which must not queue behind them.
type lane int

const (
	laneControl lane = iota
	laneData
	// lanePathCheck has its own connection, so that a dropped check delays no message.
	lanePathCheck
	laneCount
)

// mesh holds the connections to the other voters. The consensus mutex guards its mutable fields.
// A message that has no connection is dropped; the protocol repeats what matters.
type mesh struct {
	// Only the table of slotPlacement is mutable.
	slotPlacement
	host      *member.Host
	consensus *consensus
	// voterSet is initialNames joined by commas.
	voterSet string
	// nonce identifies this process on all its connections. It is not 0.
	nonce     uint64
	startTime time.Time
	// restart stops the voter. After errSlotChanged, Run starts it with statedPlacement.
	restart         func(error)
	statedPlacement *slotPlacement

	peers [raft.MaxVoters][laneCount]peerLane
	// reached has the process that a dial of each slot's address reached last.
	reached [raft.MaxVoters]peerProcess
	// inboundPeers has the open connections that other processes have dialed.
	inboundPeers map[*transport.Conn]*peerProcess
	// hasMetCluster is true once any process has stated a cluster ID.
	hasMetCluster bool
	// invitationConns carry the leader's invitations to each slot.
	invitationConns [raft.MaxVoters]*transport.Conn

	// requestConn carried the message that the replica processed last.
	requestConn *transport.Conn
	encoder     wire.Encoder
	parts       [][]byte
}

// peerLane is one lane to one slot.
type peerLane struct {
	redial notify.Signal

	// outbound has led to process since attachedAt.
	outbound   *transport.Conn
	process    *peerProcess
	attachedAt time.Time
	// inbound is the connection on which that voter last sent as the leader. Replies use it, so
	// that they carry TCP's acknowledgements and follow the leader's redials.
	inbound *transport.Conn
	// mismatch is why the process at the slot's address cannot be part of this cluster, or nil.
	mismatch error
	// mismatchAt is when a handshake last showed mismatch, which stays after that voter has stopped.
	mismatchAt time.Time
}

func newMesh(host *member.Host, c *consensus, placement slotPlacement) *mesh {
	m := &mesh{
		slotPlacement: placement, host: host, consensus: c, voterSet: strings.Join(placement.initialNames, ","), nonce: rand.Uint64() | 1,
		startTime: time.Now(), inboundPeers: map[*transport.Conn]*peerProcess{},
	}
	for id := range m.peers {
		for lane := range laneCount {
			m.peers[id][lane].redial = notify.NewSignal()
		}
	}
	m.publishAssignmentsLocked()
	return m
}

func (m *mesh) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for id := range raft.VoterID(m.consensus.voterCount) {
		for lane := range laneCount {
			if id != m.self {
				group.Go(func() { m.maintainOutbound(ctx, id, lane) })
			}
		}
	}
}

func (m *mesh) getPeerLane(id raft.VoterID, kind raft.MessageKind) *peerLane {
	if kind.IsBulk() {
		return &m.peers[id][laneData]
	}
	return &m.peers[id][laneControl]
}

// queueMessages queues each message on its connection, and appends those to conns for flushing.
func (m *mesh) queueMessages(conns []*transport.Conn, effects *raft.Effects) []*transport.Conn {
	for i := range effects.Replies {
		conns = m.queueMessage(conns, m.requestConn, &effects.Replies[i])
	}
	for i := range effects.Messages {
		message := &effects.Messages[i]
		route := m.getPeerLane(message.To, message.Kind)
		conn := route.outbound
		isReplyToLeader := message.Kind == raft.KindAppendReply || message.Kind == raft.KindAppendRejection || message.Kind == raft.KindHeartbeatReply
		if isReplyToLeader && route.inbound != nil && route.inbound.Context().Err() == nil {
			conn = route.inbound
		}
		conns = m.queueMessage(conns, conn, message)
	}
	for i := range effects.Invitations {
		conns = m.queueMessage(conns, m.invitationConns[effects.Invitations[i].To], &effects.Invitations[i])
	}
	return conns
}

func (m *mesh) queueMessage(conns []*transport.Conn, conn *transport.Conn, message *raft.Message) []*transport.Conn {
	if conn == nil || message.Kind.GetMinVersion() > conn.Version() {
		return conns
	}
	m.encoder.Buffer = m.encoder.Buffer[:0]
	message.Encode(&m.encoder, conn.Version())
	m.parts = append(m.parts[:0], m.encoder.Buffer)
	if !transport.IsCopied(m.encoder.Buffer) {
		m.encoder.Buffer = nil
	}
	for _, batch := range message.Batches {
		m.parts = append(m.parts, batch)
	}
	defer clear(m.parts)
	if conn.Queue(frameMessage, m.parts...) != nil || slices.Contains(conns, conn) {
		return conns
	}
	return append(conns, conn)
}

// serveConn is the handler of transport.ChannelRaft. The dialing side reports errors, and redials.
func (m *mesh) serveConn(conn *transport.Conn) {
	c := m.consensus
	peer, err := m.admitProcess(conn, "", raft.NoVoter)
	if err != nil {
		return
	}
	c.mutex.Lock()
	m.inboundPeers[conn] = peer
	m.requestRedial(peer.slot)
	m.updateMutualLocked(peer.slot)
	c.mutex.Unlock()
	_ = m.receiveMessages(conn, peer)
	c.mutex.Lock()
	delete(m.inboundPeers, conn)
	c.mutex.Unlock()
}

// requestRedial ends the delay between two dials of slot, which may be raft.NoVoter.
func (m *mesh) requestRedial(slot raft.VoterID) {
	for lane := laneControl; slot != raft.NoVoter && lane < laneCount; lane++ {
		m.peers[slot][lane].redial.Notify()
	}
}

// hasDivergedPeerLocked reports whether the last attempt to connect to some voter found another history.
func (m *mesh) hasDivergedPeerLocked() bool {
	return slices.ContainsFunc(m.peers[:], func(lanes [laneCount]peerLane) bool { return errors.Is(lanes[laneControl].mismatch, errDiverged) })
}

// receiveMessages receives from peer until the connection fails.
func (m *mesh) receiveMessages(conn *transport.Conn, peer *peerProcess) error {
	c := m.consensus
	var nonce raft.Nonce
	defer c.applyInput(func(now clock.Instant) {
		if nonce != 0 {
			c.node.ReportDisconnect(now, peer.slot, nonce)
		}
	})
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		if frame.Kind != frameMessage || peer.slot == raft.NoVoter {
			if err := m.receiveAuxiliaryFrame(conn, peer, frame); err != nil {
				return err
			}
			continue
		}
		message, err := raft.DecodeMessage(frame.Payload, conn.Version())
		if err != nil {
			return err
		}
		if message.GetLastHop() != peer.slot {
			return fmt.Errorf("the process of slot %d sent a message of slot %d", peer.slot, message.GetLastHop())
		}
		if c.handleMessage(conn, peer, &message) && message.From == peer.slot {
			nonce = message.Nonce
		}
	}
}

// receiveAuxiliaryFrame takes measurements only from the process at the slot's address.
func (m *mesh) receiveAuxiliaryFrame(conn *transport.Conn, peer *peerProcess, frame transport.Frame) error {
	c := m.consensus
	c.mutex.Lock()
	isReached := m.isReachedLocked(peer)
	c.mutex.Unlock()
	switch {
	case !isReached && frame.Kind == framePathCheck:
		return conn.Send(framePathCheckReply)
	case !isReached || frame.Kind == frameVersion3Voters:
		return nil
	case frame.Kind == frameWallTime:
		return c.wallClocks.receiveReading(peer.slot, frame.Payload)
	case frame.Kind == frameProbe:
		return c.receiveProbe(peer.slot, frame.Payload)
	case frame.Kind == framePathCheck || frame.Kind == framePathCheckReply:
		return c.receivePathCheck(conn, peer.slot, frame.Kind)
	}
	return fmt.Errorf("unexpected frame of kind %d from %s", frame.Kind, peer.Name)
}
