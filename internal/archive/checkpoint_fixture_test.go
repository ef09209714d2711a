package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const testGracePeriod = 10 * time.Minute

// replicatedVoter is the only voter of a cluster, with a real replicated state. Its disk has only the batches that are not archived.
type replicatedVoter struct {
	memoryVoter
	mutex   sync.Mutex
	machine *logstate.Machine
}

func (v *replicatedVoter) commitBatch(build func(previous event.LogPosition) event.Batch) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	batch := build(v.machine.LogPosition())
	if err := v.machine.Apply(batch); err != nil {
		panic(err)
	}
	v.log = append(v.log, batch)
}

func (v *replicatedVoter) getLog() []event.Batch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clip(v.log)
}

func (v *replicatedVoter) encodeState() ([]byte, event.LogPosition) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.machine.Encode(), v.machine.LogPosition()
}

func (v *replicatedVoter) ListState(prefix string) []service.StateEntry {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.machine.List(prefix)
}

func (v *replicatedVoter) GetLeadership() service.Leadership {
	return service.Leadership{Leader: "a", HasQuorum: true, Term: 1, Commit: segmenttest.GetLogPosition(v.getLog())}
}

func (v *replicatedVoter) GetBase() event.LogPosition {
	record, _ := DecodeRecord(v.ListState(StateKey))
	return record.GetLast().End
}

func (v *replicatedVoter) ReadBatches(_ context.Context, from event.Index, _ int) ([]event.Batch, error) {
	if from <= v.GetBase().Index {
		return nil, errors.New("the batch has left the disk")
	}
	return v.getLog()[from-1:], nil
}

func (v *replicatedVoter) WriteState(_ context.Context, write service.StateWrite) (event.Index, error) {
	record := event.ControlRecord{StateWrite: write}
	v.commitBatch(func(previous event.LogPosition) event.Batch {
		record.Ticket = event.IdempotencyToken{Nonce: uint64(previous.Index), BaseIndex: previous.Index}
		return event.BuildControlBatch(previous, 1, previous.Index, previous.Timestamp, []event.ControlRecord{record})
	})
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.machine.GetResult(record)
}

// checkpointFixture runs the uploads and the checkpoints of a replicatedVoter, inside a synctest bubble.
type checkpointFixture struct {
	t     *testing.T
	store *memoryStore
	voter *replicatedVoter
	// These are replaced by each start. The index starts empty, as on a replaced voter.
	archiver     *Archiver
	checkpointer *Checkpointer
	index        *dedup.Index
	stop         func()
}

func newCheckpointFixture(t *testing.T) *checkpointFixture {
	f := &checkpointFixture{t: t, store: &memoryStore{}, voter: &replicatedVoter{machine: logstate.NewMachine(event.LogPosition{})}}
	levelBatch := event.UnencodedBatch{Term: 1, FeatureLevel: wire.FeatureLevel4}
	f.voter.commitBatch(levelBatch.Encode(event.CodecNone).AttachTo)
	f.start()
	t.Cleanup(func() { f.stop() })
	return f
}

func (f *checkpointFixture) start() {
	f.archiver = NewArchiver(Config{
		Options: Options{Interval: time.Second, CheckpointEventCount: 10},
		Store:   f.store, Voter: f.voter, Name: "a", Logger: slog.New(slog.DiscardHandler),
	})
	index, err := dedup.Open(dedup.Config{FS: vfs.NewMemory(), Directory: "/index", Hash: dedup.SipHash, Archive: f.archiver.NewIndexReader()})
	segmenttest.RequireNoError(f.t, errors.Join(err, f.archiver.registerVoter(f.t.Context())))
	f.index, f.checkpointer = index, f.archiver.NewCheckpointer(CheckpointerConfig{
		Index: index, EncodeState: f.voter.encodeState, GetGracePeriod: func() time.Duration { return testGracePeriod },
	})
	maintainIndex := func(ctx context.Context) {
		for notify.Sleep(ctx, checkpointPollInterval) {
			for backlog, err := 1, error(nil); backlog > 0 && err == nil; {
				backlog, err = index.Maintain()
			}
		}
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for _, run := range []func(context.Context){f.archiver.runUploads, f.archiver.runManifestUpdates, f.checkpointer.Run, maintainIndex} {
		group.Go(func() { run(ctx) })
	}
	f.stop = func() {
		cancel()
		group.Wait()
		synctest.Wait() // A cancelled read of the store outlives its caller.
	}
}

func (f *checkpointFixture) restart() {
	f.stop()
	f.start()
}

func (f *checkpointFixture) waitUntil(description string, isMet func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !isMet(); time.Sleep(checkpointPollInterval) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout waiting for %s; the warning is %v", description, f.checkpointer.GetWarning())
		}
	}
}

// appendEvents adds eventCount events, in batches of five. It returns the last batch.
func (f *checkpointFixture) appendEvents(eventCount int) event.LogPosition {
	// A checkpoint that began among these batches would split their run, and leave too few events for the next one.
	synctest.Wait()
	for range eventCount / 5 {
		f.voter.commitBatch(func(previous event.LogPosition) event.Batch {
			return segmenttest.BuildBatch(previous, 1, previous.Index, make([][]byte, 5)...)
		})
	}
	return segmenttest.GetLogPosition(f.voter.getLog())
}

// waitForCheckpoint returns the first intact one that has the whole log so far, and no merge to do.
func (f *checkpointFixture) waitForCheckpoint() (checkpoint Checkpoint) {
	f.t.Helper()
	end := segmenttest.GetLogPosition(f.voter.getLog())
	f.waitUntil("a checkpoint", func() bool {
		reader, key := NewReader(f.store, time.Minute), f.archiver.getCheckpointRecord().Key
		checkpoint, _ = reader.ReadCheckpoint(f.t.Context(), key)
		isCurrent := checkpoint.Index.GetEnd().EndOffset >= end.EndOffset && checkpoint.trimmed == f.checkpointer.getTrim().Last
		return isCurrent && !checkpoint.Index.IsMergeDue(checkpoint.trimmed) && reader.VerifyCheckpoint(f.t.Context(), key) == nil
	})
	return checkpoint
}

// lookUpAllIDs fails if a stored request ID from startOffset on looks new, and returns how many lookups gave no answer.
func (f *checkpointFixture) lookUpAllIDs(startOffset event.Offset) (unansweredCount int) {
	log := f.voter.getLog()
	var readBatch dedup.BatchReader = func(offset event.Offset) (event.Batch, error) {
		return log[slices.IndexFunc(log, func(batch event.Batch) bool { return batch.EndOffset() > offset })], nil
	}
	for _, batch := range log {
		for stored := range batch.Directory() {
			switch result, _ := f.index.LookupWithArchive(f.t.Context(), string(stored.RequestID), readBatch); {
			case stored.Offset < startOffset:
			case result.AbsentBefore > stored.Offset || result.IsFound && result.Original.Offset != stored.Offset:
				f.t.Fatalf("the ID at offset %d has the result %+v", stored.Offset, result)
			case !result.IsFound:
				unansweredCount++
			}
		}
	}
	return unansweredCount
}

// requireExactCheckpoint expects a checkpoint with the state of the log, from which a replaced voter finds every request ID.
func (f *checkpointFixture) requireExactCheckpoint() Checkpoint {
	f.t.Helper()
	checkpoint, expected := f.waitForCheckpoint(), logstate.NewMachine(event.LogPosition{})
	for _, batch := range f.voter.getLog()[:checkpoint.End.Index] {
		segmenttest.RequireNoError(f.t, expected.Apply(batch))
	}
	actual, err := NewReader(f.store, time.Minute).ReadState(f.t.Context(), checkpoint)
	if err != nil || fmt.Sprint(actual.List(""), actual.LogPosition()) != fmt.Sprint(expected.List(""), expected.LogPosition()) {
		f.t.Fatalf("the checkpoint's state differs from the log's, or has the error %v", err)
	}
	f.restart()
	f.waitUntil("all request IDs", func() bool { return f.lookUpAllIDs(checkpoint.trimmed.EndOffset) == 0 && !f.index.LacksSummaries() })
	return checkpoint
}

func (f *checkpointFixture) listIndexKeys() (keys []string) {
	for key := range f.store.objects.Range {
		if strings.Contains(key.(string), "/index/") {
			keys = append(keys, key.(string))
		}
	}
	slices.Sort(keys)
	return keys
}
