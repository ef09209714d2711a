package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/member"
)

// The frames of transport.ChannelRaft.
const (
	// frameVoterSet is each side's first frame: the sorted voter names joined by commas, a space,
	// and the sender's advertised address. Messages name voters by their index in that list, so both sides must have the same one.
	frameVoterSet transport.Kind = iota + 1
	// frameMessage is a raft.Message followed by its batches.
	frameMessage
	// frameCommit follows frameVoterSet from wire.Version2 on, and is the sender's commit position. From wire.Version3 on, a recognitionReport follows that.
	frameCommit
	// frameVerdict follows frameCommit. It is empty unless the sender's log contradicts the receiver's position, or it is verdictHistoryUnknown.
	frameVerdict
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
	host      *member.Host
	consensus *consensus
	voterSet  string
	// inherited has the incarnations of a data directory that was last used at another address. It may
	// be a copy, whose voters must not contact the original's.
	inherited raft.Vector
	// relocation detects that the other voters have new addresses too.
	relocation relocation
	peers      [raft.MaxVoters][laneCount]peerLane
	// inboundPeers has the open connections that other voters have dialed.
	inboundPeers map[*transport.Conn]*inboundPeer
	// matchedIndexes has the index through which the latest comparison found each voter's log equal to this voter's, or 0.
	matchedIndexes [raft.MaxVoters]atomic.Uint64
	recognition    recognition

	// requestConn carried the message that the replica processed last.
	requestConn *transport.Conn
	encoder     wire.Encoder
	parts       [][]byte
}

// peerLane is one lane to one voter.
type peerLane struct {
	redial notify.Signal

	outbound *transport.Conn
	// inbound is the connection on which that voter last sent as the leader. Replies use it, so
	// that they carry TCP's acknowledgements and follow the leader's redials.
	inbound *transport.Conn
	// statedAddress is from the latest connection.
	statedAddress string
	// mismatch is why that voter cannot be part of this cluster, or nil.
	mismatch error
	// mismatchAt is when a handshake last showed mismatch, which stays after that voter has stopped.
	mismatchAt time.Time
}

func newMesh(host *member.Host, c *consensus, image raft.DiskImage) *mesh {
	m := &mesh{host: host, consensus: c, voterSet: strings.Join(c.names, ","), inboundPeers: map[*transport.Conn]*inboundPeer{}}
	m.loadRelocation(image)
	m.recognition.vector = image.State.Vector
	if stored := image.State.Vector; stored[c.self].Address != host.Config.AdvertiseAddress {
		m.inherited = stored
	}
	for id := range m.peers {
		for lane := range laneCount {
			m.peers[id][lane].redial = notify.NewSignal()
		}
	}
	return m
}

func (m *mesh) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for id := range raft.VoterID(len(m.consensus.names)) {
		for lane := range laneCount {
			if id != m.consensus.self {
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
		if message.From == m.consensus.self {
			m.recognition.recordOwnMessageLocked(message)
		}
		route := m.getPeerLane(message.To, message.Kind)
		conn := route.outbound
		isReplyToLeader := message.Kind == raft.KindAppendReply || message.Kind == raft.KindAppendRejection || message.Kind == raft.KindHeartbeatReply
		if isReplyToLeader && route.inbound != nil && route.inbound.Context().Err() == nil {
			conn = route.inbound
		}
		conns = m.queueMessage(conns, conn, message)
	}
	return conns
}

func (m *mesh) queueMessage(conns []*transport.Conn, conn *transport.Conn, message *raft.Message) []*transport.Conn {
	if conn == nil || message.Kind.IsForwarding() && conn.Version() < wire.Version2 {
		return conns
	}
	m.encoder.Buffer = m.encoder.Buffer[:0]
	message.Encode(&m.encoder)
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

// serveConn is the handler of transport.ChannelRaft.
func (m *mesh) serveConn(conn *transport.Conn) {
	if m.isRetired() {
		return
	}
	// The dialing side reports errors, and redials. It gets the voter set even if its name is not in it.
	address, err := m.admitVoter(conn)
	id := raft.VoterID(slices.Index(m.consensus.names, conn.Peer().Name))
	if err != nil || id == raft.NoVoter {
		return
	}
	defer m.addInboundPeer(conn, address)()
	for lane := range laneCount {
		m.peers[id][lane].redial.Notify()
	}
	m.recordAdmission(id, conn, address)
	_ = m.receiveMessages(conn, id)
}

// isRetired is true for a process that keeps no connection, so that the others reach the owner of its name.
func (m *mesh) isRetired() bool { return m.consensus.getSummary().Phase == raft.PhaseRetired }

// hasDivergedPeerLocked reports whether the last attempt to connect to some voter found another history.
func (m *mesh) hasDivergedPeerLocked() bool {
	return slices.ContainsFunc(m.peers[:], func(lanes [laneCount]peerLane) bool { return errors.Is(lanes[laneControl].mismatch, errDiverged) })
}

// receiveMessages receives from voter id until the connection fails.
func (m *mesh) receiveMessages(conn *transport.Conn, id raft.VoterID) error {
	var nonce raft.Nonce
	defer m.consensus.applyInput(func(now clock.Instant) { m.consensus.node.ReportDisconnect(now, id, nonce) })
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		if frame.Kind == frameWallTime {
			if err := m.consensus.wallClocks.receiveReading(id, frame.Payload); err != nil {
				return err
			}
			continue
		}
		if frame.Kind == frameProbe {
			if err := m.consensus.receiveProbe(id, frame.Payload); err != nil {
				return err
			}
			continue
		}
		if frame.Kind == framePathCheck || frame.Kind == framePathCheckReply {
			if err := m.consensus.receivePathCheck(conn, id, frame.Kind); err != nil {
				return err
			}
			continue
		}
		if frame.Kind == frameConnectedVoters {
			if err := m.receiveConnectedVoters(conn, frame.Payload); err != nil {
				return err
			}
			continue
		}
		message, err := raft.DecodeMessage(frame.Payload)
		if err != nil {
			return err
		}
		if frame.Kind != frameMessage || message.GetLastHop() != id {
			return fmt.Errorf("unexpected frame of kind %d from voter %d", frame.Kind, message.From)
		}
		if message.From == id {
			nonce = message.Nonce
		}
		if m.consensus.handleMessage(conn, &message); message.Kind == raft.KindKeepalive && m.isRetired() {
			return errors.New("this voter has retired")
		}
	}
}
