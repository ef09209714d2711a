package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// The frames that each side of transport.ChannelRaft sends first, in this order. frameMessage is 2.
const (
	// frameVoterSet is the slots' initial names joined by commas, a space, and the sender's advertised address.
	frameVoterSet transport.Kind = 1
	// frameProcess exists from wire.Version4 on:
	//
	//	process nonce u64 | slot u8 | invited slot u8, or 0xFF | assignmentTable
	frameProcess transport.Kind = 5
	// frameCommit is the sender's commit position. It and frameVerdict are omitted if the voter sets differ.
	frameCommit transport.Kind = 3
	// frameVerdict is empty unless the sender's log contradicts the receiver's position.
	frameVerdict transport.Kind = 4
)

const (
	// version3ReportBytes zeros follow the position in a frameCommit of wire.Version3, and state no recognized voter.
	version3ReportBytes = 19
	// version3UnreadableVerdict means that the peer could not read its archive, and will dial again.
	version3UnreadableVerdict = "?"
)

var (
	errVoterSetMismatch = errors.New("--voters differs")
	errDiverged         = errors.New("it has committed other events under the same cluster ID, so one of the two data directories comes from a copy of the cluster")
)

// peerProcess is what a voter process states about itself when a connection opens.
type peerProcess struct {
	service.Endpoint
	// nonce is random, and 0 from wire.Version3.
	nonce    uint64
	voterSet string
	// slot is raft.NoVoter unless the process has this voter's voterSet. Its connection then carries no message.
	slot raft.VoterID
	// invitedSlot, unless raft.NoVoter, is the slot that the process, as the leader, offers to this one.
	invitedSlot raft.VoterID
	table       assignmentTable
	// dialedAddress is empty if the process dialed this voter.
	dialedAddress string
	// isMutual is used in mesh.reached. It is true once that process has also dialed this voter.
	isMutual bool
}

// getOwnAssignment returns what the process states about its slot. It is zero from wire.Version3.
func (p *peerProcess) getOwnAssignment() service.VoterAssignment {
	if uint(p.slot) >= uint(len(p.table.slots)) {
		return service.VoterAssignment{}
	}
	return p.table.slots[p.slot]
}

// isInert reports whether the process states that its slot is at another address, as a former owner or a misplaced directory does.
func (p *peerProcess) isInert() bool {
	address := p.getOwnAssignment().Address
	return address != "" && address != p.Address
}

// admitProcess is the exchange that precedes the Raft messages of a connection. dialedAddress is empty if the peer has dialed.
func (m *mesh) admitProcess(conn *transport.Conn, dialedAddress string, invitedSlot raft.VoterID) (*peerProcess, error) {
	conn.SetReceiveDeadline(time.Now().Add(dialTimeout))
	defer conn.SetReceiveDeadline(time.Time{})
	payload, err := exchangeFrames(conn, frameVoterSet, []byte(m.voterSet+" "+m.host.Config.AdvertiseAddress))
	if err != nil {
		return nil, err
	}
	peer := &peerProcess{Endpoint: service.Endpoint{Name: conn.Peer().Name}, invitedSlot: raft.NoVoter, dialedAddress: dialedAddress}
	peer.voterSet, peer.Address, _ = strings.Cut(string(payload), " ")
	if peer.slot = raft.VoterID(slices.Index(m.initialNames, peer.Name)); conn.Version() >= wire.Version4 {
		if err := m.exchangeProcesses(conn, peer, invitedSlot); err != nil {
			return nil, err
		}
	}
	if err := m.adoptStatedSlots(peer); err != nil {
		return nil, err
	}
	if peer.voterSet != m.voterSet {
		peer.slot = raft.NoVoter
		return peer, nil
	}
	if err := m.compareHistories(conn); err != nil {
		return nil, err
	}
	m.consensus.wallClocks.sendReading(conn)
	return peer, nil
}

func (m *mesh) exchangeProcesses(conn *transport.Conn, peer *peerProcess, invitedSlot raft.VoterID) error {
	var encoder wire.Encoder
	encoder.PutUint64(m.nonce)
	encoder.PutUint8(uint8(m.self))
	encoder.PutUint8(uint8(invitedSlot))
	assignmentTable{clusterID: m.host.Identity.ClusterID(), slots: m.consensus.listAssignments()}.encode(&encoder)
	payload, err := exchangeFrames(conn, frameProcess, encoder.Buffer)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(payload)
	peer.nonce, peer.slot, peer.invitedSlot = decoder.ReadUint64(), raft.VoterID(decoder.ReadUint8()), raft.VoterID(decoder.ReadUint8())
	peer.table = decodeAssignmentTable(decoder)
	slotCount := strings.Count(peer.voterSet, ",") + 1
	if len(peer.table.slots) != slotCount || uint(peer.slot) >= uint(slotCount) || peer.invitedSlot < raft.NoVoter || int(peer.invitedSlot) >= slotCount {
		decoder.Failf("slot %d, invited slot %d or the %d assignments do not fit %d voters", peer.slot, peer.invitedSlot, len(peer.table.slots), slotCount)
	}
	return decoder.Finish()
}

// adoptStatedSlots tells an empty directory what its --voters cannot: the current addresses, and after a rename the order of the slots.
// It returns errSlotChanged if this voter must restart in another slot.
//
// The operator must have named the peer's cluster: by its ID, by an invitation, or by the address of one of its voters.
// Any cluster that once had a voter at this address still dials it, and would otherwise capture this voter.
func (m *mesh) adoptStatedSlots(peer *peerProcess) error {
	c := m.consensus
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stated, pinned := peer.table.clusterID, m.host.Config.ClusterID
	m.hasMetCluster = m.hasMetCluster || !stated.IsZero()
	isNamed := stated == pinned || pinned.IsZero() && (peer.invitedSlot != raft.NoVoter || peer.dialedAddress != "" && !peer.isInert())
	isJoinable := !stated.IsZero() && isNamed && len(peer.table.slots) == c.voterCount
	if !m.isEmpty || !c.replica.GetClusterID().IsZero() || !isJoinable {
		return nil
	}
	slot := peer.invitedSlot
	if slot == raft.NoVoter {
		slot = raft.VoterID(slices.Index(peer.table.slots.ListEndpoints(), m.getOwnEndpoint()))
	}
	if slot != raft.NoVoter && (slot != m.self || peer.voterSet != m.voterSet) {
		m.statedPlacement = &slotPlacement{initialNames: strings.Split(peer.voterSet, ","), self: slot, table: peer.table, seeds: m.seeds, isEmpty: true}
		m.restart(errSlotChanged)
		return errSlotChanged
	}
	// A cluster without a slot for this process may only have taken an outdated address in --voters.
	if peer.voterSet == m.voterSet && (slot != raft.NoVoter || stated == pinned) {
		m.table.merge(peer.table)
		m.refreshRoutesLocked()
	}
	return nil
}

// compareHistories returns errDiverged if either side finds that the other's commit position is not in its log.
// It skips a comparison that needs an unreadable archive.
func (m *mesh) compareHistories(conn *transport.Conn) error {
	own := m.consensus.getSummary().Commit
	var encoder wire.Encoder
	if own.Encode(&encoder); conn.Version() < wire.Version4 {
		encoder.PutRaw(make([]byte, version3ReportBytes))
	}
	payload, err := exchangeFrames(conn, frameCommit, encoder.Buffer)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(payload)
	peer := event.DecodeLogPosition(decoder)
	if err := decoder.Err(); err != nil {
		return err
	}
	var verdict []byte
	if raft.HasDiverged(own, peer, m.consensus.findCommittedLogPosition) {
		verdict = []byte{1}
	}
	payload, err = exchangeFrames(conn, frameVerdict, verdict)
	if len(verdict) > 0 || len(payload) > 0 && string(payload) != version3UnreadableVerdict {
		return errDiverged
	}
	return err
}

func exchangeFrames(conn *transport.Conn, kind transport.Kind, payload []byte) ([]byte, error) {
	if err := conn.Send(kind, payload); err != nil {
		return nil, err
	}
	frame, err := conn.Receive()
	if err == nil && frame.Kind != kind {
		return nil, fmt.Errorf("unexpected frame of kind %d, expected %d", frame.Kind, kind)
	}
	return frame.Payload, err
}

// isVerified reports whether the other voters have accepted this voter's log, and it has all that they had committed then.
// A voter in PhaseRestoring may still have a copy's batches that are older than its peers' local windows.
func (c *consensus) isVerified() bool { return c.getSummary().Phase == raft.PhaseVerified }

// findCommittedLogPosition reads only this voter's own log, because other members may have another history.
func (c *consensus) findCommittedLogPosition(index event.Index) (event.LogPosition, bool) {
	c.mutex.Lock()
	logPosition, isFound := c.replica.FindRecentLogPosition(index)
	c.mutex.Unlock()
	if isFound {
		return logPosition, true
	}
	if base := c.tieredLog.Base(); index == base.Index {
		return base, true
	}
	ctx, cancel := context.WithTimeout(context.Background(), logPositionLookupTimeout)
	defer cancel()
	result := make(chan []event.Batch, 1)
	go func() {
		// The scrubber and the archiver report what cannot be read.
		var batches []event.Batch
		if position := feedplan.AtIndex(index); c.tieredLog.IsArchived(position) {
			batches, _ = c.tieredLog.ReadArchive(ctx, feedplan.NewQuery(position, 1))
		} else {
			batches, _ = c.tieredLog.Read(index, index, 1)
		}
		result <- batches
	}()
	select {
	case batches := <-result:
		if len(batches) > 0 {
			return batches[0].LogPosition(), true
		}
	case <-ctx.Done():
	}
	return event.LogPosition{}, false
}
