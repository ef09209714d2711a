package voter

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func newRecognitionMesh(self raft.VoterID, vector raft.Vector) *mesh {
	m := &mesh{consensus: &consensus{names: []string{"a", "b", "c", "d", "e"}, self: self}}
	m.recognition.vector = vector
	return m
}

// buildVector gives a second incarnation to the voters in recovered.
func buildVector(recovered ...raft.VoterID) (vector raft.Vector) {
	for id := range vector {
		vector[id] = raft.Incarnation{Number: 1, Nonce: raft.Nonce(10 + id)}
	}
	for _, id := range recovered {
		vector[id] = raft.Incarnation{Number: 2, Nonce: raft.Nonce(20 + id)}
	}
	return vector
}

func TestLaggingVoterIsAdmittedOnlyWithRecognitionAndAMajority(t *testing.T) {
	const self, lagging, laggingIndex = 0, 4, 10
	type voters = []raft.VoterID
	for name, test := range map[string]struct {
		own, peer                        raft.Vector
		matched, empty, recognizedByPeer voters
		isAdmitted                       bool
	}{
		"intact majority":                  {own: buildVector(), peer: buildVector(), matched: voters{1, 2}, isAdmitted: true},
		"one empty disk":                   {own: buildVector(), peer: buildVector(), matched: voters{1}, empty: voters{2}, isAdmitted: true},
		"minority":                         {own: buildVector(), peer: buildVector(), matched: voters{1}},
		"three directories of a copy":      {own: buildVector(0, 1, 2), peer: buildVector(), matched: voters{1, 2}, recognizedByPeer: voters{3}},
		"the peer is from a copy":          {own: buildVector(), peer: buildVector(2, 3, 4), matched: voters{1, 2}},
		"the peer recognizes a same log":   {own: buildVector(0), peer: buildVector(), matched: voters{1, 2}, recognizedByPeer: voters{1}, isAdmitted: true},
		"the peer recognizes an empty one": {own: buildVector(0), peer: buildVector(), matched: voters{1}, empty: voters{2}, recognizedByPeer: voters{2}},
		"no incarnations":                  {matched: voters{1, 2}},
	} {
		own, peer := newRecognitionMesh(self, test.own), newRecognitionMesh(lagging, test.peer)
		for _, id := range test.matched {
			own.matchedIndexes[id].Store(laggingIndex)
		}
		for _, id := range test.empty {
			own.recognition.hasNoCommit[id].Store(true)
		}
		for _, id := range test.recognizedByPeer {
			peer.recognition.isRecognized[id].Store(true)
		}
		// An untrusted voter has merged this vector from others.
		peer.recognition.recordOwnMessageLocked(&raft.Message{Vector: test.own})
		ownReport, _ := own.buildRecognitionReport(lagging)
		peerReport, _ := peer.buildRecognitionReport(self)
		var encoder wire.Encoder
		peerReport.encode(&encoder)
		if isAdmitted := own.isRecognizedInMajority(lagging, laggingIndex, ownReport, decodeRecognitionReport(wire.NewDecoder(encoder.Buffer))); isAdmitted != test.isAdmitted {
			t.Errorf("%s: isAdmitted is %t, expected %t", name, isAdmitted, test.isAdmitted)
		}
	}
}
