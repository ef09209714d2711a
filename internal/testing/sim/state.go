package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// stateReplica is a voter process's replicated state, and the writes that it serves as the leader.
type stateReplica struct {
	machine *logstate.Machine
	runs    memoryRuns
	queue   sequencer.ControlQueue
	pending []pendingStateWrite
}

type pendingStateWrite struct {
	record event.ControlRecord
	reply  func(forward.Outcome)
}

// openState continues from the disk's checkpoint or a snapshot of the previous process's state, or replays the log.
func (v *voter) openState() {
	machine, runs := logstate.NewMachine(event.LogPosition{}), memoryRuns{}
	if v.cluster.archive.isEnabled && !v.disk.isDiverged {
		if stored, err := logstate.ReadCheckpoint(v.disk.data, dataDirectory, v.replica.GetClusterID()); err == nil && stored.GetVersions().CopyRuns(context.Background(), runs) == nil {
			machine = stored
		}
	} else if v.state.machine != nil && v.processID%2 == 0 {
		var err error
		runs = v.state.runs
		machine, err = logstate.DecodeWithRuns(v.state.machine.Encode(), runs)
		v.cluster.checker.requireSuccess(err)
	}
	v.state = stateReplica{machine: machine, runs: runs}
	v.cluster.checker.checkTopicRegistry(v)
}

func (v *voter) updateState() {
	state := &v.state
	batches := v.readCommitted(state.machine.LogPosition().Index + 1)
	for _, batch := range batches {
		v.cluster.checker.requireSuccess(state.machine.Apply(batch))
	}
	if len(batches) > 0 {
		v.flushVersions()
		v.cluster.checker.checkTopicRegistry(v)
		v.cluster.checker.checkConditionState(v.name, state.machine)
	}
	state.pending = slices.DeleteFunc(state.pending, func(write pendingStateWrite) bool {
		if !state.machine.IsDecided(write.record.Ticket) {
			return false
		}
		_, err := state.machine.GetResult(write.record)
		write.reply(forward.Outcome{Problem: convertError(err)})
		return true
	})
}

func (v *voter) serveStateWrite(request forward.Request, reply func(forward.Outcome)) {
	if !v.summary.IsServing {
		reply(forward.Outcome{Problem: convertError(sequencer.ErrNotLeader)})
		return
	}
	record := event.DecodeControlRecord(wire.NewDecoder(request.Append.Payload))
	v.cluster.checker.requireSuccess(v.state.queue.Add(record))
	v.state.pending = append(v.state.pending, pendingStateWrite{record: record, reply: reply})
	v.intake.scheduleStep()
}

// writeState puts a unique value or deletes a key, and repeats that later through any gateway.
func (c *cluster) writeState() {
	c.sendStateWrite(func(record *event.ControlRecord) outcomeCallback {
		if record.Key = drawElement(c.random, "cursor/a", "cursor/b"); c.drawChance(0.8) {
			record.Value = fmt.Append(nil, record.Ticket.Nonce)
		}
		return c.checker.observeStateWrite(*record)
	})
}

// sendStateWrite gets a ticket, lets prepareWrite complete the record, and sends that twice.
func (c *cluster) sendStateWrite(prepareWrite func(*event.ControlRecord) outcomeCallback) {
	gateway := drawElement(c.random, c.gateways...)
	gateway.executeAction(func() {
		gateway.confirmCommit(func(commit event.LogPosition) {
			record := event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: c.random.Uint64(), BaseIndex: commit.Index}}
			observeOutcome := prepareWrite(&record)
			var encoder wire.Encoder
			record.Encode(&encoder)
			operation := forward.Operation{Kind: forward.KindState, Append: event.Append{Payload: encoder.Buffer}}
			for range 2 {
				sender := drawElement(c.random, c.gateways...)
				sender.schedule(drawElement(c.random, 0, time.Second), func() { sender.submitOperation(operation, time.Second, observeOutcome) })
			}
		})
	})
}
