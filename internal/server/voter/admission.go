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

var (
	errVoterSetMismatch = errors.New("--voters differs")
	errDiverged         = errors.New("it has committed other events under the same cluster ID, so one of the two data directories comes from a copy of the cluster")
	// errHistoryUnknown has the effects of errDiverged, and ends when the archive is readable, this voter is trusted, or isMatchedByOtherVoters or isRecognizedInMajority holds.
	errHistoryUnknown = fmt.Errorf("this voter cannot read the archived batch at that voter's commit position, and so must assume that %w", errDiverged)
	// errPeerHistoryUnknown means that the peer has errHistoryUnknown. It affects only the status.
	errPeerHistoryUnknown = errors.New("that voter cannot read the archived batch at this voter's commit position")
	// errOwnerUndecided ends a connection after an empty verdict, so that no status reports a conflict.
	errOwnerUndecided = errors.New("that voter is at a former address, and its name may still run at another")
)

// verdictHistoryUnknown is the payload of a frameVerdict that reports errHistoryUnknown, from wire.Version3 on.
const verdictHistoryUnknown = "?"

// admitVoter is the exchange that precedes the Raft messages of a connection. It returns the peer's advertised address.
func (m *mesh) admitVoter(conn *transport.Conn) (address string, err error) {
	conn.SetReceiveDeadline(time.Now().Add(dialTimeout))
	defer conn.SetReceiveDeadline(time.Time{})
	payload, err := exchangeFrames(conn, frameVoterSet, []byte(m.voterSet+" "+m.host.Config.AdvertiseAddress))
	if err != nil {
		return "", err
	}
	voterSet, address, _ := strings.Cut(string(payload), " ")
	if voterSet != m.voterSet {
		return "", fmt.Errorf("%w: it has the names %.400q, and this voter has %q", errVoterSetMismatch, voterSet, m.voterSet)
	}
	if conn.Version() < wire.Version2 {
		return address, nil
	}
	return address, m.compareHistories(conn, address)
}

// recordAdmission precedes the first Raft message on conn, whose peer advertises address.
func (m *mesh) recordAdmission(id raft.VoterID, conn *transport.Conn, address string) {
	m.updatePeerLane(id, laneControl, func(route *peerLane) {
		route.statedAddress = address
		m.detectRelocationLocked()
		m.consensus.features.observeVoter(id, conn.Version())
		m.consensus.node.Paths.SetChecked(id, conn.Version() >= wire.Version3)
	})
	m.consensus.wallClocks.sendReading(conn)
}

// compareHistories returns errDiverged if either side finds that the other's commit position is not in its log, or if isOriginalVoter holds.
func (m *mesh) compareHistories(conn *transport.Conn, address string) error {
	isOriginal, isUndecided := m.isOriginalVoter(service.Endpoint{Name: conn.Peer().Name, Address: address})
	own := m.consensus.getSummary().Commit
	var encoder wire.Encoder
	own.Encode(&encoder)
	id := raft.VoterID(slices.Index(m.consensus.names, conn.Peer().Name))
	ownReport, isTrusted := m.buildRecognitionReport(id)
	if conn.Version() >= wire.Version3 {
		ownReport.encode(&encoder)
	}
	payload, err := exchangeFrames(conn, frameCommit, encoder.Buffer)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(payload)
	peer := event.DecodeLogPosition(decoder)
	var peerReport recognitionReport
	if conn.Version() >= wire.Version3 {
		peerReport = decodeRecognitionReport(decoder)
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	var verdict []byte
	isArchiveUnreadable := false
	if raft.HasDiverged(own, peer, func(index event.Index) (event.LogPosition, bool) {
		logPosition, isFound := m.consensus.findCommittedLogPosition(index)
		isArchiveUnreadable = !isFound && m.consensus.tieredLog.IsArchived(feedplan.AtIndex(index))
		return logPosition, isFound
	}) || isOriginal {
		verdict = []byte{1}
	}
	// The archive lacks the objects of a copy. A trusted voter's log is the cluster's, and a peer that
	// is this far behind must be able to copy its checkpoint during an outage of the archive.
	var matchedIndex event.Index
	defer func() {
		if id != raft.NoVoter {
			m.matchedIndexes[id].Store(uint64(matchedIndex))
			m.recognition.isRecognized[id].Store(ownReport.matchesReport(peerReport))
			m.recognition.hasNoCommit[id].Store(peer.Index == 0)
		}
	}()
	if isArchiveUnreadable && !isTrusted && !m.consensus.isVerified() &&
		!m.isMatchedByOtherVoters(id, peer.Index) && !m.isRecognizedInMajority(id, peer.Index, ownReport, peerReport) {
		if conn.Version() >= wire.Version3 {
			_, _ = exchangeFrames(conn, frameVerdict, []byte(verdictHistoryUnknown)) // The connection ends in any case.
		}
		return errHistoryUnknown
	}
	payload, err = exchangeFrames(conn, frameVerdict, verdict)
	if len(verdict) == 0 && string(payload) == verdictHistoryUnknown {
		return errPeerHistoryUnknown
	}
	if len(verdict)+len(payload) > 0 {
		return errDiverged
	}
	if isUndecided {
		return errOwnerUndecided
	}
	if err == nil && !isArchiveUnreadable {
		matchedIndex = min(own.Index, peer.Index)
	}
	return err
}

// isMatchedByOtherVoters reports whether every voter except peer has this voter's log through index. That log could then
// be a copy's only if all their directories were, and they would otherwise wait for peer until the archive is readable.
func (m *mesh) isMatchedByOtherVoters(peer raft.VoterID, index event.Index) bool {
	for i := range m.consensus.names {
		if id := raft.VoterID(i); id != peer && id != m.consensus.self && event.Index(m.matchedIndexes[id].Load()) < index {
			return false
		}
	}
	return len(m.consensus.names) > 2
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

// describeMismatch returns the warning about the voter name, whose peerLane has mismatch.
func describeMismatch(name string, mismatch error) string {
	const advice = "They connect once that batch is readable, so make the archive available or put its lost objects back. " +
		"Until then nothing shows whether one voter is only lagging, or the other's data directory comes from a copy of the cluster. Empty a directory only if you know that it is a copy's. " +
		"If you know that none comes from a copy or an image, `quorlog recover --attest-not-restored` also ends the wait"
	switch {
	case errors.Is(mismatch, errHistoryUnknown):
		return fmt.Sprintf("this voter cannot read the archived batch at the commit position of %s, and so cannot compare their logs. %s", name, advice)
	case errors.Is(mismatch, errPeerHistoryUnknown):
		return fmt.Sprintf("%s cannot read the archived batch at this voter's commit position, and so cannot compare their logs. %s", name, advice)
	}
	return fmt.Sprintf("%s is not part of this cluster (%v); check its flags and data directory", name, mismatch)
}

// isWaitingForArchiveLocked reports whether voter id was running when it was last compared with this one, and an unreadable archive keeps them from recovering.
func (m *mesh) isWaitingForArchiveLocked(id raft.VoterID) bool {
	mismatch := m.peers[id][laneControl].mismatch
	return errors.Is(mismatch, errHistoryUnknown) || errors.Is(mismatch, errPeerHistoryUnknown) || m.matchedIndexes[id].Load() > 0 &&
		slices.ContainsFunc(m.peers[:], func(lanes [laneCount]peerLane) bool { return errors.Is(lanes[laneControl].mismatch, errHistoryUnknown) })
}
