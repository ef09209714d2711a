package archive

import (
	"errors"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestCheckpointsFollowTheArchiveAndStopWhenItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		for range 20 {
			f.appendEvents(10)
			f.waitForCheckpoint()
		}
		checkpoint := f.requireExactCheckpoint()
		time.Sleep(time.Minute)
		batchCount := len(f.voter.getLog())
		time.Sleep(time.Minute)
		manifest, err := readTestManifest(t, f.store, testClusterID)
		if runCount := len(checkpoint.Index.ListDirectories()); err != nil || manifest.Checkpoint != checkpoint.GetReference() || runCount > 3 {
			t.Errorf("the index has %d runs, and the manifest is %+v with the error %v", runCount, manifest, err)
		}
		if len(f.voter.getLog()) > batchCount || f.checkpointer.GetWarning() != nil {
			t.Errorf("an idle log grew from %d to %d batches, with the warning %v", batchCount, len(f.voter.getLog()), f.checkpointer.GetWarning())
		}
	})
}

// Each run kills the voter, or starts an outage, after one more write of two checkpoints and their merge.
func TestKillOrOutageAfterEveryWriteOfACheckpoint(t *testing.T) {
	for _, isKill := range []bool{true, false} {
		for faultNumber, hasFault := int32(1), true; hasFault; faultNumber++ {
			synctest.Test(t, func(t *testing.T) {
				f := newCheckpointFixture(t)
				f.stop()
				var writeCount atomic.Int32
				f.store.afterPut = func(key string) {
					if strings.Contains(key, "/index/") && writeCount.Add(1) == faultNumber {
						f.store.isHung.Store(true)
					}
				}
				f.start()
				for range 2 {
					f.appendEvents(10)
					if time.Sleep(time.Minute); f.store.isHung.Load() {
						if isKill {
							f.stop()
						}
						if f.store.isHung.Store(false); isKill {
							f.start()
						}
					}
					f.lookUpAllIDs(0)
					f.waitForCheckpoint()
				}
				hasFault = writeCount.Load() >= faultNumber
				f.requireExactCheckpoint()
				time.Sleep(stallTimeout)
			})
		}
	}
}

func TestChangedUploadIsNotRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		f.stop()
		f.store.afterPut = func(key string) {
			if stored, _ := f.store.objects.Load(key); strings.Contains(key, "/entries-") {
				stored.([]byte)[0]++
			}
		}
		f.start()
		f.appendEvents(10)
		if time.Sleep(time.Minute); f.archiver.GetCheckpointIndex() > 0 || f.checkpointer.GetWarning() == nil {
			t.Errorf("the checkpoint ends at batch %d, and the warning is %v", f.archiver.GetCheckpointIndex(), f.checkpointer.GetWarning())
		}
	})
}

func TestEveryLostObjectOfACheckpointIsReplaced(t *testing.T) {
	for _, name := range []string{"checkpoint", "state", "summary-000000", "entries-000000"} {
		synctest.Test(t, func(t *testing.T) {
			f := newCheckpointFixture(t)
			for _, eventCount := range []int{100, 10} {
				f.appendEvents(eventCount)
				f.waitForCheckpoint()
			}
			for _, key := range f.listIndexKeys() {
				if path.Base(key) == name {
					f.store.objects.Delete(key)
				}
			}
			f.restart()
			f.appendEvents(10)
			f.waitUntil("a replacement", func() bool { return f.lookUpAllIDs(0) == 0 })
			f.requireExactCheckpoint()
		})
	}
}

func TestBriefLossOfAnObjectStartsNoRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		f.appendEvents(100)
		expected := f.waitForCheckpoint()
		f.stop()
		deadline := time.Now().Add(minDamageDuration / 2)
		f.store.beforeRead = func(key string) error {
			if strings.Contains(key, "/summary-") && time.Now().Before(deadline) {
				return objectstore.ErrNotFound
			}
			return nil
		}
		f.start()
		if time.Sleep(time.Minute); f.requireExactCheckpoint().key != expected.key {
			t.Error("the checkpoint was replaced")
		}
	})
}

func (f *checkpointFixture) trimLog(last event.LogPosition) {
	_, err := f.voter.WriteState(f.t.Context(), service.StateWrite{Key: logstate.TrimKey, Value: logstate.EncodeTrim(last, nil)})
	segmenttest.RequireNoError(f.t, err)
}

func TestTrimGetsACheckpointWithoutItsRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		last := f.appendEvents(100)
		trimmedRuns := f.waitForCheckpoint().Index.ListDirectories()
		f.appendEvents(10)
		f.waitForCheckpoint()
		f.trimLog(last)
		checkpoint := f.requireExactCheckpoint()
		if slices.Contains(checkpoint.Index.ListDirectories(), trimmedRuns[0]) || f.archiver.GetCheckpointIndex() < f.checkpointer.getTrim().RecordIndex {
			t.Errorf("the checkpoint after the trim is %+v", checkpoint)
		}
	})
}

// A restore that ends before the trim's record would otherwise store those request IDs twice.
func TestCheckpointKeepsTheIDsOfATrimThatItsStateLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		f.appendEvents(100)
		f.waitForCheckpoint()
		time.Sleep(time.Minute)
		f.stop()
		last := f.appendEvents(10)
		segmenttest.RequireNoError(t, f.archiver.uploadObject(t.Context(), f.archiver.getRecord()))
		f.trimLog(last)
		next, isDue, err := f.checkpointer.buildCheckpoint(t.Context(), f.archiver.getCheckpointRecord())
		checkpoint, readError := NewReader(f.store, time.Minute).ReadCheckpoint(t.Context(), next.Key)
		if runs := checkpoint.Index.ListDirectories(); errors.Join(err, readError) != nil || !isDue || checkpoint.trimmed.Index > 0 || len(runs) != 2 {
			t.Errorf("the checkpoint is %+v, with the errors %v and %v; expected two runs and no trim", checkpoint, err, readError)
		}
	})
}

func TestOnlyReplacedCheckpointsAreDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		var checkpoints []Checkpoint
		for range 5 {
			f.appendEvents(10)
			checkpoints = append(checkpoints, f.waitForCheckpoint())
		}
		rehearsal := Writer{Reader: NewReader(f.store, time.Minute), ClusterID: successorID}
		manifest := Manifest{ParentID: testClusterID.String(), Purpose: PurposeRehearsal, Checkpoint: checkpoints[1].GetReference()}
		segmenttest.RequireNoError(t, rehearsal.WriteManifest(t.Context(), manifest))
		// A writer that has yet to record its checkpoint has this run.
		pending := checkpointWriter{clusterID: testClusterID, version: f.archiver.getCheckpointRecord().version}.newDirectory()
		f.store.objects.Store(pending+"/entries-000000", []byte{1})
		allKeys := f.listIndexKeys()
		if time.Sleep(testGracePeriod / 2); !slices.Equal(f.listIndexKeys(), allKeys) {
			t.Fatal("objects were deleted within the grace period")
		}
		time.Sleep(testGracePeriod)
		expected := slices.Concat(checkpoints[1].listDirectories(), checkpoints[4].listDirectories(), []string{pending})
		expectedKeys := slices.DeleteFunc(allKeys, func(key string) bool { return !slices.Contains(expected, path.Dir(key)) })
		if keys := f.listIndexKeys(); !slices.Equal(keys, expectedKeys) {
			t.Errorf("the archive has %q, expected %q", keys, expectedKeys)
		}
		f.requireExactCheckpoint()
	})
}

func TestLostStateOfAnIdleTrimmedLogIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCheckpointFixture(t)
		f.trimLog(f.appendEvents(20))
		f.store.objects.Delete(f.waitForCheckpoint().state.key)
		f.restart()
		f.requireExactCheckpoint()
	})
}
