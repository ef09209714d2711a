package sim

import (
	"context"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

type ledgerKey struct{ topic, key string }

// conditionModel is the committed state that conditions refer to. Its versions and moves come from
// the decoded events and the appends that were sent, and not from a batch's list of state changes.
type conditionModel struct {
	versionedTopics      map[string]bool
	versions             map[ledgerKey]service.KeyVersion
	epoch, previousEpoch uint64
	cursorOffset         event.Offset
	// cursorWriteCount is 0 until the cursor exists.
	cursorWriteCount         int
	storedCount, failedCount int
}

// recordConditions requires that the conditions of each append of batch hold at its position. It must follow recordStateWrites.
func (k *checker) recordConditions(batch event.Batch) {
	if !k.cluster.hasConditions {
		return
	}
	model := &k.conditions
	for entry := range batch.Directory() {
		conditions, err := k.appends[appendKey{requestID: string(entry.RequestID), contentHash: entry.ContentHash}].conditions.Decode()
		k.requireSuccess(err)
		if fence := conditions.Fence; fence.Name != "" && fence.Epoch != model.epoch {
			k.failf("P6: %s is stored with epoch %d while the writer has epoch %d", entry.RequestID, fence.Epoch, model.epoch)
		}
		if move := conditions.Cursor; move.Name != "" {
			if move.From != model.cursorOffset || model.cursorWriteCount == 0 {
				k.failf("P6: %s has moved the cursor from %d while that was at %d", entry.RequestID, move.From, model.cursorOffset)
			}
			model.cursorOffset, model.cursorWriteCount, model.storedCount = move.To, model.cursorWriteCount+1, model.storedCount+1
		}
	}
	for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
		k.requireSuccess(err)
		k.recordVersion(record)
	}
	k.recordConditionRecords(batch)
	k.checkConditionState("the checker", k.state.machine)
}

func (k *checker) recordVersion(record event.Record) {
	model, key, expected := &k.conditions, ledgerKey{record.Topic, string(record.Key)}, uint64(0)
	if model.versionedTopics[record.Topic] {
		expected, model.storedCount = model.versions[key].Version+1, model.storedCount+1
		model.versions[key] = service.KeyVersion{Version: expected, Offset: record.Offset}
	}
	if record.Version != expected {
		k.failf("P6: offset %d has version %d of %v, expected %d", record.Offset, record.Version, key, expected)
	}
}

// recordConditionRecords takes the results of control records from the checker's own state machine.
func (k *checker) recordConditionRecords(batch event.Batch) {
	records, err := batch.DecodeControlRecords()
	k.requireSuccess(err)
	model := &k.conditions
	for _, record := range records {
		if index, err := k.state.machine.GetResult(record); err != nil || index != batch.Index() {
			continue
		}
		if name, isTopic := strings.CutPrefix(record.Key, logstate.TopicPrefix); isTopic {
			model.versionedTopics[name] = true
		} else if record.Key == logstate.WriterPrefix+fencedWriter && model.epoch != uint64(batch.Index()) {
			model.previousEpoch, model.epoch = model.epoch, uint64(batch.Index())
		} else if record.Key == logstate.CursorPrefix+movedCursor {
			value, err := logstate.DecodeCursorValue(record.Value)
			k.requireSuccess(err)
			model.cursorOffset, model.cursorWriteCount = value.NextOffset, model.cursorWriteCount+1
		}
	}
}

// checkConditionState compares a machine that has the whole committed log with the model.
func (k *checker) checkConditionState(name string, machine *logstate.Machine) {
	if !k.cluster.hasConditions || machine.LogPosition() != k.getCommit() {
		return
	}
	view, store, prober := machine.GetConditionView(), machine.GetVersions(), &keyversion.Prober{}
	for key, expected := range k.conditions.versions {
		actual, isKnown := view.FindKeyVersion(key.topic, key.key, nil)
		if !isKnown {
			var err error
			actual, err = prober.Find(context.Background(), store.ListRuns(), keyversion.JoinKey(key.topic, key.key))
			k.requireSuccess(err)
		}
		if actual != expected {
			k.failf("P6: %s has %+v for %v, expected %+v", name, actual, key, expected)
		}
	}
	if cursor, _ := view.GetCursor(logstate.CursorPrefix + movedCursor); cursor.NextOffset != k.conditions.cursorOffset {
		k.failf("P6: %s has the cursor at %d, expected %d", name, cursor.NextOffset, k.conditions.cursorOffset)
	}
}

// observeConditions returns the function that checks the failure of an attempt, which may be nil. One of
// the conditions must have been false in the committed log at some time between the attempt's start and its end.
func (k *checker) observeConditions(request event.Append) func(*problem.Error) {
	if !k.cluster.hasConditions {
		return func(*problem.Error) {}
	}
	model := &k.conditions
	conditions, err := request.Conditions.Decode()
	k.requireSuccess(err)
	wasAhead, start := false, *model
	for _, sent := range request.IterateEvents {
		wasAhead = wasAhead || sent.Version > model.versions[ledgerKey{sent.Topic, string(sent.Key)}].Version+1
	}
	return func(failure *problem.Error) {
		if failure == nil || failure.Code != problem.VersionConflict && failure.Code != problem.Fenced {
			return
		}
		model.failedCount++
		isDefeated := conditions.Fence.Name != "" && model.epoch > conditions.Fence.Epoch
		for _, sent := range request.IterateEvents {
			isDefeated = isDefeated || sent.Version > 0 && model.versions[ledgerKey{sent.Topic, string(sent.Key)}].Version >= sent.Version
		}
		hasCursorDiffered := conditions.Cursor.Name != "" && (start.cursorWriteCount == 0 || start.cursorOffset != conditions.Cursor.From || model.cursorWriteCount > start.cursorWriteCount)
		stored, exists := k.stored[request.RequestID]
		switch isPermanent := failure.IsPermanent(); {
		case isPermanent && exists && stored.ContentHash == request.HashContent():
			k.failf("P6: %s is stored, and got %v", request.RequestID, failure)
		case !isDefeated && (isPermanent || !wasAhead && !hasCursorDiffered && start.epoch >= conditions.Fence.Epoch):
			k.failf("P6: the conditions of %s held in the committed log throughout its attempt, which got %v", request.RequestID, failure)
		}
	}
}
