package voter

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/raft"
)

func TestCheckpointSourcesAreContinuedByTheOtherVoters(t *testing.T) {
	leader, replica := peerRange{id: 2, baseIndex: 100, storedIndex: 200}, peerRange{id: 3, baseIndex: 110, storedIndex: 200}
	for name, test := range map[string]struct {
		commitIndex event.Index
		lagging     peerRange
		expected    []raft.VoterID
	}{
		"a peer behind every other base is omitted": {0, peerRange{id: 1, baseIndex: 50, storedIndex: 99}, []raft.VoterID{3, 2}},
		"a peer that reaches another base is used":  {0, peerRange{id: 1, baseIndex: 50, storedIndex: 100}, []raft.VoterID{1, 3, 2}},
		"an empty peer is omitted":                  {0, peerRange{id: 1}, []raft.VoterID{3, 2}},
		"a continued log needs no checkpoint":       {50, peerRange{id: 1, baseIndex: 50, storedIndex: 100}, nil},
	} {
		var selected []raft.VoterID
		for _, source := range selectCheckpointSources([]peerRange{test.lagging, leader, replica}, raft.Summary{Leader: leader.id, Commit: event.Tip{Index: test.commitIndex}}) {
			selected = append(selected, source.id)
		}
		if !slices.Equal(selected, test.expected) {
			t.Errorf("%s: the sources are %v, expected %v", name, selected, test.expected)
		}
	}
}
