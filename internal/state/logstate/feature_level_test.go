package logstate

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestFeatureLevelNeverFallsAndIsTheSnapshotVersion(t *testing.T) {
	machine := NewMachine(event.LogPosition{})
	for _, step := range []struct{ batchLevel, expected wire.FeatureLevel }{{1, 1}, {2, 2}, {1, 2}} {
		draft := event.UnencodedBatch{Term: 1, FeatureLevel: step.batchLevel}
		applyError := machine.Apply(draft.Encode(event.CodecNone).AttachTo(machine.LogPosition()))
		snapshot := machine.Encode()
		decoded, err := Decode(snapshot)
		if err = errors.Join(applyError, err); err != nil {
			t.Fatal(err)
		}
		if machine = decoded; machine.FeatureLevel() != step.expected || snapshot[0] != byte(step.expected) {
			t.Errorf("after batch %d the level is %d and the snapshot version %d, expected %d", machine.LogPosition().Index, machine.FeatureLevel(), snapshot[0], step.expected)
		}
	}
}
