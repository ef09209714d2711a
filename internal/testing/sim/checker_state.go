package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// stateTrace is the checker's record of state writes.
type stateTrace struct {
	machine *logstate.Machine
	writes  []*stateWriteRecord
}

type stateWriteRecord struct {
	event.ControlRecord
	isApplied, isAcknowledged, isRefused bool
}

// observeStateWrite returns the function that checks each outcome of the write.
func (k *checker) observeStateWrite(record event.ControlRecord) outcomeCallback {
	write := &stateWriteRecord{ControlRecord: record}
	k.state.writes = append(k.state.writes, write)
	return func(outcome forward.Outcome) {
		write.isAcknowledged = write.isAcknowledged || outcome.Problem == nil
		write.isRefused = write.isRefused || errors.Is(outcome.Err(), problem.StaleTicket)
		if write.isAcknowledged && write.Value != nil && !write.isApplied {
			k.failf("P1: the write of %s to %s was acknowledged and has not taken effect", write.Value, write.Key)
		}
		if write.isRefused && (write.isApplied || write.isAcknowledged) {
			k.failf("P3: the write of %q to %s was refused after it took effect", write.Value, write.Key)
		}
	}
}

// recordStateWrites checks the values that batch stores, independently of the state machine's results.
func (k *checker) recordStateWrites(batch event.Batch) {
	k.requireSuccess(k.state.machine.Apply(batch))
	for _, entry := range k.state.machine.List(logstate.CursorPrefix) {
		if entry.Version != batch.Index() || entry.Key == logstate.CursorPrefix+movedCursor {
			continue
		}
		index := slices.IndexFunc(k.state.writes, func(write *stateWriteRecord) bool { return bytes.Equal(write.Value, entry.Value) })
		write := k.state.writes[index]
		if write.isApplied || write.isRefused {
			k.failf("P3: the write of %s to %s took effect twice, or after its refusal", write.Value, write.Key)
		}
		if slices.ContainsFunc(k.state.writes[index+1:], func(later *stateWriteRecord) bool { return later.Key == write.Key && later.isAcknowledged }) {
			k.failf("P1: the delayed write of %s overwrote a later acknowledged write to %s", write.Value, write.Key)
		}
		write.isApplied = true
	}
}
