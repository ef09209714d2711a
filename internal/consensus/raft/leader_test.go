package raft

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestLeadersOfAClusterAndItsCopyBuildDifferentFirstBatches(t *testing.T) {
	last := event.BuildBatch(event.LogPosition{}, 1, 0, event.Timestamp(50*365*24*time.Hour), nil).LogPosition()
	buildFirstBatch := func(nonce Nonce) event.LogPosition {
		leader := Replica{nonce: nonce, state: HardState{Term: 2}, log: newTail(DiskImage{Committed: last})}
		return leader.buildFirstBatch().LogPosition()
	}
	original, copied := buildFirstBatch(0x1234_5678_9ABC_DEF1), buildFirstBatch(0x0FED_CBA9_8765_4321)
	if original.Checksum == copied.Checksum {
		t.Errorf("both leaders built %+v", original)
	}
	if advance := time.Duration(original.Timestamp - last.Timestamp); advance < 0 || advance > 2*time.Millisecond {
		t.Errorf("the election advanced the log's time by %s, expected 0 to 2ms", advance)
	}
}
