package sequencer

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestFeatureLevelIsProposedOnlyInTheTermOfItsRequest(t *testing.T) {
	leader, queue := New(GetDefaultLimits(), event.LogPosition{Index: 1, Term: 2}), &ControlQueue{}
	queue.RequestFeatureLevel(1, wire.FeatureLevel2)
	if draft := leader.NextControlBatch(queue, 0); draft != nil {
		t.Fatalf("a request of an earlier term gave the batch %+v, expected none", draft)
	}
	queue.RequestFeatureLevel(2, wire.FeatureLevel2)
	if draft := leader.NextControlBatch(queue, 0); draft == nil || draft.FeatureLevel != wire.FeatureLevel2 {
		t.Fatalf("the batch is %+v, expected feature level 2", draft)
	}
}
