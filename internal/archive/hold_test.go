package archive

import (
	"log/slog"
	"testing"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/segment/segmenttest"
)

// holdingVoter receives a hold on the batches after heldIndex just after its first selection.
type holdingVoter struct {
	memoryVoter
	heldIndex event.Index
}

func (v *holdingVoter) SelectPrefix(event.Index) (selectedIndex event.Index) {
	selectedIndex, v.removableIndex = v.removableIndex, v.heldIndex
	return selectedIndex
}

func TestHoldThatArrivesDuringVerificationKeepsItsBatches(t *testing.T) {
	log := segmenttest.ExtendLog(nil, 1, 8, 0)
	store, catalog, _ := buildArchive(t, log, 4)
	voter := &holdingVoter{memoryVoter: memoryVoter{log: log, removableIndex: 8}, heldIndex: 2}
	archiver := NewArchiver(Config{Store: store, Voter: voter, Logger: slog.New(slog.DiscardHandler)})
	segmenttest.RequireNoError(t, archiver.removeArchivedPrefix(t.Context(), Record{Catalog: catalog}))
	if voter.base.Index != voter.heldIndex {
		t.Errorf("the base is %d, expected the held index %d", voter.base.Index, voter.heldIndex)
	}
}
