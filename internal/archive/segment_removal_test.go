package archive

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// memoryVoter implements the part of Voter that retention uses.
type memoryVoter struct {
	// voterNames defaults to "a".
	voterNames []string
	Voter
	log            []event.Batch
	base           event.LogPosition
	removableIndex event.Index
	missingIndex   event.Index
	record         Record
	// state has the keys other than StateKey.
	state      sync.Map
	clusterID  *event.ClusterID
	leadership service.Leadership
	// isUpgrading selects feature level 3.
	isUpgrading     bool
	checkpointCount atomic.Int32
}

func (v *memoryVoter) GetClusterID() event.ClusterID        { return *cmp.Or(v.clusterID, &testClusterID) }
func (v *memoryVoter) GetLeadership() service.Leadership    { return v.leadership }
func (v *memoryVoter) FindMissingPrefix() event.Index       { return v.missingIndex }
func (v *memoryVoter) GetBase() event.LogPosition           { return v.base }
func (v *memoryVoter) SelectPrefix(event.Index) event.Index { return v.removableIndex }

func (v *memoryVoter) FindStoredPosition(index event.Index) (_ event.LogPosition, isStored bool) {
	if index == 0 || int(index) > len(v.log) {
		return event.LogPosition{}, false
	}
	return v.log[index-1].LogPosition(), true
}

func (v *memoryVoter) RequestStateCheckpoint() { v.checkpointCount.Add(1) }

func (v *memoryVoter) GetFeatureLevel() wire.FeatureLevel {
	if v.isUpgrading {
		return wire.FeatureLevel3
	}
	return wire.FeatureLevel4
}

func (v *memoryVoter) ListState(prefix string) (entries []service.StateEntry) {
	if prefix == StateKey {
		return []service.StateEntry{{Value: v.record.Encode(), Version: v.record.version}}
	}
	for key, value := range v.state.Range {
		if strings.HasPrefix(key.(string), prefix) {
			entries = append(entries, service.StateEntry{Key: key.(string), Value: value.([]byte)})
		}
	}
	return entries
}

func (v *memoryVoter) WriteState(_ context.Context, write service.StateWrite) (event.Index, error) {
	v.state.Store(write.Key, write.Value)
	return 1, nil
}

func (v *memoryVoter) ReadBatches(_ context.Context, from event.Index, _ int) ([]event.Batch, error) {
	if from <= v.base.Index {
		return nil, context.DeadlineExceeded
	}
	return v.log[from-1:], nil
}

func (v *memoryVoter) RemovePrefix(through event.Index) error {
	v.base = v.log[through-1].LogPosition()
	return nil
}

// A store that loses power can lose all of its latest writes. With a large local window, nothing
// is removable for a long time, and the repair must not wait for that.
func TestSeveralLostNewestObjectsAreWrittenAgain(t *testing.T) {
	log := segmenttest.ExtendLog(nil, 1, 33, 0)
	for _, lostCount := range []int{1, 2, catalogFanOut - 1} {
		for _, removableIndex := range []event.Index{33, 0} {
			synctest.Test(t, func(t *testing.T) {
				store, catalog, objects := buildArchive(t, log, 1)
				for _, object := range objects[len(objects)-lostCount:] {
					store.objects.Delete(object.GetKey())
				}
				voter := &memoryVoter{log: log, removableIndex: removableIndex, record: Record{Catalog: catalog}}
				archiver := NewArchiver(Config{Store: store, Voter: voter, Logger: slog.New(slog.DiscardHandler)})
				ctx, cancel := context.WithTimeout(t.Context(), 2*probeInterval)
				defer cancel()
				segmenttest.RequireNoError(t, archiver.runSegmentRemoval(ctx))
				err := NewReader(store, time.Minute).ScanObjects(t.Context(), catalog, getDamage)
				if err != nil || voter.base.Index != removableIndex {
					t.Errorf("after the loss of %d objects, the base is %d, expected %d, and a scan returns %v", lostCount, voter.base.Index, removableIndex, err)
				}
			})
		}
	}
}

func (v *memoryVoter) ListVoters() (voters []service.Endpoint) {
	for _, name := range v.voterNames {
		voters = append(voters, service.Endpoint{Name: name})
	}
	if voters == nil {
		return []service.Endpoint{{Name: "a"}}
	}
	return voters
}
