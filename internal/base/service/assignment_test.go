package service

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestMergeKeepsTheHighestGenerationOfEachSlot(t *testing.T) {
	known := VoterAssignments{{Generation: 2, Name: "v6", Address: "new:1"}, {Generation: 1, Name: "v2", Address: "old:2"}}
	stated := VoterAssignments{{Generation: 1, Name: "v1", Address: "old:1"}, {Generation: 3, Name: "v2", Address: "new:2"}}
	if merged, expected := known.Merge(stated), (VoterAssignments{known[0], stated[1]}); !slices.Equal(merged, expected) {
		t.Errorf("merged %v, expected %v", merged, expected)
	}
	if merged := known.Merge(stated[1:]); !slices.Equal(merged, known) {
		t.Errorf("a statement with another slot count changed the assignments to %v", merged)
	}
	renamed := VoterAssignments{{Generation: 2, Version: 5, Name: "v7", Address: "new:1"}, known[1]}
	if merged := renamed.Merge(known); !slices.Equal(merged, renamed) {
		t.Errorf("an earlier version changed the assignments to %v", merged)
	}
	if merged := VoterAssignments(nil).Merge(stated); !slices.Equal(merged, stated) {
		t.Errorf("the first statement gave %v, expected %v", merged, stated)
	}
}

func TestAssignmentsSurviveEncoding(t *testing.T) {
	expected := VoterAssignments{{Generation: 7, Version: 9, Name: "v1", DirectoryID: 1 << 63, Address: "host:7400", Zone: "b"}, {Name: "v2"}}
	var encoder wire.Encoder
	expected.Encode(&encoder)
	decoder := wire.NewDecoder(encoder.Buffer)
	if decoded := DecodeVoterAssignments(decoder); decoder.Finish() != nil || !slices.Equal(decoded, expected) {
		t.Errorf("decoded %v with error %v, expected %v", decoded, decoder.Err(), expected)
	}
}
