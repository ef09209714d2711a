package sequencing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const archivedEventCount = 2000

// archivedVoter has its first events in an archive, whose reads hang until outageEnd and fail while isDown.
type archivedVoter struct {
	*fakeVoter
	outageEnd <-chan struct{}
	isDown    atomic.Bool
}

func (*archivedVoter) IsArchived(offset event.Offset) bool { return offset < archivedEventCount }

func (v *archivedVoter) IsCold(offset event.Offset) bool { return v.IsArchived(offset) }

func (v *archivedVoter) ReadForLookup(ctx context.Context, from, end event.Offset) ([]event.Batch, func(), error) {
	if v.IsArchived(from) {
		if <-v.outageEnd; v.isDown.Load() {
			return nil, nil, errors.New("the archive is down")
		}
	}
	return v.fakeVoter.ReadForLookup(ctx, from, end)
}

// fillArchive appends the archived events and a local one, and starts a term that has cached no request ID.
func (v *archivedVoter) fillArchive() {
	v.becomeLeader()
	for offset := range archivedEventCount + 1 {
		v.requireReceipt(fmt.Sprint(offset), offset, false)
	}
	v.becomeLeader()
}

func TestHungArchiveDelaysOnlyArchivedIDs(t *testing.T) {
	outage, endOutage := context.WithCancel(t.Context())
	defer endOutage()
	voter := &archivedVoter{fakeVoter: &fakeVoter{t: t}, outageEnd: outage.Done()}
	voter.Pipeline, _ = runPipeline(t, Config{FS: vfs.NewMemory(), IndexDirectory: testDirectory, Log: voter, Propose: voter.proposeBatch})
	voter.fillArchive()
	voter.isDown.Store(true)
	var repeats []<-chan appendResult
	for offset := range archivedEventCount {
		repeats = append(repeats, voter.startAppend(fmt.Sprint(offset), ""))
	}
	voter.requireReceipt(fmt.Sprint(archivedEventCount), archivedEventCount, true)
	voter.requireReceipt("new", archivedEventCount+1, false)
	endOutage()
	for _, repeat := range repeats {
		voter.requireError(repeat, problem.Overloaded)
	}
	voter.isDown.Store(false)
	voter.requireReceipt("7", 7, true)
}

func TestUnreadableArchiveStopsNoSuccessorAndNoCheckOfAReceipt(t *testing.T) {
	for name, isHung := range map[string]bool{"failing": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			outage, endOutage := context.WithCancel(t.Context())
			defer endOutage()
			voter := &archivedVoter{fakeVoter: &fakeVoter{t: t}, outageEnd: outage.Done()}
			voter.Pipeline, _ = runPipeline(t, Config{FS: vfs.NewMemory(), IndexDirectory: testDirectory, Log: voter, Propose: voter.proposeBatch})
			voter.fillArchive()
			if voter.isDown.Store(true); !isHung {
				endOutage()
			}
			requireNoError(t, (<-voter.startAppend("successor", "7")).err)
			if receipt, err := voter.FindRequestAt(t.Context(), "8", 8); err != nil || receipt.Offset != 8 {
				t.Errorf("FindRequestAt of the stored offset returned %+v, %v", receipt, err)
			}
			endOutage()
			if receipt, err := voter.FindRequestAt(t.Context(), "8", 9); !errors.Is(err, problem.Lagging) {
				t.Errorf("FindRequestAt of another offset returned %+v, %v", receipt, err)
			}
			voter.requireError(voter.startAppend("7", ""), problem.Overloaded)
		})
	}
}
