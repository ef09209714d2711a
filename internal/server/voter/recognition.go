package voter

import (
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// recognition is the evidence that two voters have one history, for when the archive cannot show it. Two voters recognize each other
// if they have the same incarnations of both. A copy of the cluster gives each of its voters a new one, which the original's voters lack.
type recognition struct {
	// vector is from the data directory at the start, or from the last message that this voter sent as a trusted one.
	// An untrusted voter may repeat the incarnations of a copy. The consensus mutex guards vector and isTrusted.
	vector raft.Vector
	// isTrusted is true if this voter's last message had raft.FlagTrusted, because of a marker, an attestation or a recovery.
	isTrusted bool
	// isRecognized and hasNoCommit are from the latest comparison with each voter.
	isRecognized, hasNoCommit [raft.MaxVoters]atomic.Bool
}

// recognitionReport follows the commit position in a frameCommit, from wire.Version3 on.
type recognitionReport struct {
	// sender and receiver are from the sender's recognition.vector, without addresses.
	sender, receiver raft.Incarnation
	// recognizedMask has the bit 1<<id for each voter that the sender recognizes.
	recognizedMask uint64
}

func (r recognitionReport) encode(encoder *wire.Encoder) {
	for _, incarnation := range []raft.Incarnation{r.sender, r.receiver} {
		encoder.PutUvarint(incarnation.Number)
		encoder.PutUint64(uint64(incarnation.Nonce))
	}
	encoder.PutUvarint(r.recognizedMask)
}

func decodeRecognitionReport(decoder *wire.Decoder) (report recognitionReport) {
	for _, incarnation := range []*raft.Incarnation{&report.sender, &report.receiver} {
		incarnation.Number, incarnation.Nonce = decoder.ReadUvarint(), raft.Nonce(decoder.ReadUint64())
	}
	report.recognizedMask = decoder.ReadUvarint()
	return report
}

// matchesReport reports whether the voters that sent r and peer to each other recognize each other.
func (r recognitionReport) matchesReport(peer recognitionReport) bool {
	return r.sender.Nonce != 0 && r.receiver.Nonce != 0 && r.sender == peer.receiver && r.receiver == peer.sender
}

// recordOwnMessageLocked takes a message that the replica sends, also one that has no connection.
func (r *recognition) recordOwnMessageLocked(message *raft.Message) {
	if r.isTrusted = message.Flags.Has(raft.FlagTrusted); r.isTrusted {
		r.vector = message.Vector
	}
}

// buildRecognitionReport also returns recognition.isTrusted. peer may be raft.NoVoter.
func (m *mesh) buildRecognitionReport(peer raft.VoterID) (report recognitionReport, isTrusted bool) {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	r := &m.recognition
	if peer != raft.NoVoter {
		report.sender, report.receiver = r.vector[m.consensus.self], r.vector[peer]
		report.sender.Address, report.receiver.Address = "", ""
	}
	for id := range r.isRecognized {
		if r.isRecognized[id].Load() {
			report.recognizedMask |= 1 << id
		}
	}
	return report, r.isTrusted
}

// isRecognizedInMajority reports whether peer, whose commit position is index, recognizes this voter or one that has this voter's log
// through index. Those voters and the empty ones must also be a majority: a voter that joins a copy can store its batches before
// it has a new incarnation, but so many foreign and empty directories exceed the limit on lost disks.
func (m *mesh) isRecognizedInMajority(peer raft.VoterID, index event.Index, own, received recognitionReport) bool {
	isRecognized, voterCount := own.matchesReport(received), 1
	for id := range raft.VoterID(len(m.consensus.names)) {
		if id == peer || id == m.consensus.self {
			continue
		}
		isMatched := event.Index(m.matchedIndexes[id].Load()) >= index
		if isMatched || m.recognition.hasNoCommit[id].Load() {
			voterCount++
		}
		isRecognized = isRecognized || isMatched && received.recognizedMask&(1<<id) != 0
	}
	return isRecognized && voterCount > len(m.consensus.names)/2
}
