package sim

import (
	"path"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/condition"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// intake is a voter process's request ID index, and its node.SequencingDriver.
type intake struct {
	voter      *voter
	index      *dedup.Index
	sequencing *node.Sequencing
	// queued are the inputs of the next step, which stepTimer runs.
	queued    node.Inputs
	stepTimer *timer
	// encoding holds the drafts that are not yet proposed, and log position is the batch before them.
	encoding      []*event.UnencodedBatch
	logPosition   event.LogPosition
	rejectedCount int

	blocks sequencer.BlockReader
	// proposalTimes belong to the uncommitted batches through log position.
	proposalTimes []clock.Instant
}

type pendingRead struct {
	node.Read
	reply func(forward.Outcome)
}

func (v *voter) openIndex() {
	c := v.cluster
	index, err := dedup.Open(dedup.Config{
		FS: v.disk.data, Directory: path.Join(dataDirectory, dedup.DirectoryName), Key: dedup.Key{c.random.Uint64(), c.random.Uint64()},
		Hash:        func(key dedup.Key, requestID []byte) uint64 { return dedup.SipHash(key, requestID) & c.indexHashMask },
		MemoryBytes: c.indexMemoryBytes, MaxTableEntries: c.indexTableEntries,
	})
	c.checker.requireSuccess(err)
	v.intake = &intake{voter: v, index: index}
	v.intake.blocks.FindAuthenticator = c.findAuthenticator
	v.intake.sequencing, v.intake.stepTimer = node.NewSequencing(v.intake, c.sequencerLimits), v.newTimer(v.intake.runStep)
	if c.hasConditions {
		v.intake.sequencing.GetConditionView = func() *logstate.ConditionView { return v.state.machine.GetConditionView() }
		v.intake.sequencing.StartVersionLookup = v.startVersionLookup
	}
}

// updateIndex lags behind the commit index by a random amount, as the indexing goroutine does.
func (v *voter) updateIndex() {
	index := v.intake.index
	if next := index.GetNextIndex(); next <= v.summary.Commit.Index && v.cluster.drawChance(0.7) {
		v.indexBatches(v.readCommitted(next))
	}
	if !v.disk.isStalled {
		v.maintainIndex()
	}
}

func (v *voter) indexBatches(batches []event.Batch) {
	for _, batch := range batches {
		if index := v.intake.index; batch.Index() != index.GetNextIndex() || index.Insert(batch) != nil {
			return
		}
	}
}

func (v *voter) maintainIndex() {
	for range 8 {
		if backlog, err := v.intake.index.Maintain(); backlog == 0 || err != nil {
			return
		}
	}
}

func (in *intake) addControls(controls []node.Control) {
	for _, control := range controls {
		if control.Kind == node.ControlCommit && control.LogPosition.Term == in.logPosition.Term {
			in.blocks.Grantor.ObserveCommitDuration(in.voter.getTime().Sub(in.proposalTimes[0]))
			in.proposalTimes = in.proposalTimes[len(in.proposalTimes)-int(in.logPosition.Index-control.LogPosition.Index):]
		}
		in.queued.Controls = append(in.queued.Controls, control)
		in.scheduleStep()
	}
}

// scheduleStep lets the sequencing goroutine lag behind its inputs.
func (in *intake) scheduleStep() {
	in.stepTimer.requestCall(in.voter.getTime().Add(in.voter.cluster.drawDuration(0, in.voter.cluster.maxWakeupDelay)))
}

func (in *intake) runStep() {
	inputs := in.queued
	in.queued = node.Inputs{}
	in.sequencing.ApplyInputs(in.voter.getTime(), &inputs)
	for hasProposed := true; hasProposed; {
		hasProposed = in.sequencing.ProposeBatch(in.voter.getTime(), in.index.GetIndexedOffset())
	}
}

func (in *intake) StartTerm(logPosition event.LogPosition) {
	in.logPosition, in.rejectedCount, in.proposalTimes = logPosition, 0, nil
	in.index.CheckLeaderLogPosition(logPosition)
	if in.voter.cluster.hasConditions {
		in.voter.state.queue.RequestFeatureLevel(logPosition.Term, wire.FeatureLevel4)
	}
}

func (in *intake) StartProposal(draft *event.UnencodedBatch) {
	if in.encoding = append(in.encoding, draft); len(in.encoding) == 1 {
		in.voter.schedule(in.voter.cluster.drawDuration(0, in.voter.cluster.maxWakeupDelay), in.proposeDrafts)
	}
}

func (in *intake) proposeDrafts() {
	drafts := in.encoding
	in.encoding = nil
	for _, draft := range drafts {
		batch := draft.Encode(event.CodecNone).AttachTo(in.logPosition)
		in.logPosition, in.proposalTimes = batch.LogPosition(), append(in.proposalTimes, in.voter.getTime())
		in.voter.applyReplicaInput(func(now clock.Instant) {
			if in.HasRejection() || !in.voter.replica.Propose(now, batch) {
				in.rejectedCount++
			}
		})
	}
}

func (in *intake) HasRejection() bool { return in.rejectedCount > 0 }

func (in *intake) FinishTerm() (rejectedCount int) {
	in.proposeDrafts()
	return in.rejectedCount
}

// StartLookup delivers a result that is stale by then, so the sequencer must check again.
func (in *intake) StartLookup(lookup node.Lookup) error {
	c := in.voter.cluster
	lookup.Result, lookup.Err = in.index.Lookup(lookup.RequestID, c.checker.getBatchAt)
	in.voter.schedule(c.drawDuration(0, 10*c.maxDiskDelay), func() {
		in.queued.Lookups = append(in.queued.Lookups, lookup)
		in.runStep()
	})
	return nil
}

func (in *intake) StartDelivery(replies sequencer.Replies) {
	if in.voter.cluster.hasConditions {
		var unconfirmed sequencer.Replies
		if replies, unconfirmed = replies.SplitUnconfirmed(); len(unconfirmed) > 0 {
			in.deliverAfterConfirmation(unconfirmed)
		}
	}
	replies.Deliver(in.voter.getTime())
}

func (in *intake) BuildControlBatch(current *sequencer.Sequencer, timestamp event.Timestamp) *event.UnencodedBatch {
	return current.NextControlBatch(&in.voter.state.queue, timestamp)
}

func (in *intake) SelectTimestamp(now clock.Instant, logTime event.Timestamp) event.Timestamp {
	v := in.voter
	timestamp := v.logClock.SelectTimestamp(now, v.readWallClock(), logTime)
	if timestamp == 0 {
		in.stepTimer.requestCall(now.Add(logclock.RetryDelay))
	}
	v.cluster.checker.checkTimestamp(v, timestamp)
	return timestamp
}

func (v *voter) answerReads() {
	v.reads = slices.DeleteFunc(v.reads, func(read pendingRead) bool {
		isDecided := read.IsDecided(&v.summary)
		if isDecided {
			commit, err := read.GetResult(&v.summary)
			read.reply(forward.Outcome{Commit: commit, Problem: convertError(err)})
		}
		return isDecided
	})
}

func convertError(err error) *problem.Error {
	if err == nil {
		return nil
	}
	return problem.Convert(err, problem.OutcomeUnknown)
}

// serveRequest executes one copy of an operation. Only scripts pass an append, which becomes a block of its own.
func (v *voter) serveRequest(request forward.Request, reply func(forward.Outcome)) {
	switch request.Kind {
	case forward.KindConfirmCommit:
		v.applyReplicaInput(func(now clock.Instant) {
			if read, err := v.node.StartRead(now); err == nil {
				v.reads = append(v.reads, pendingRead{Read: read, reply: reply})
			} else {
				reply(forward.Outcome{Problem: convertError(err)})
			}
		})
	case forward.KindState:
		v.serveStateWrite(request, reply)
	default:
		request.Append.Timeout = request.Timeout
		v.serveBlock(&block.Block{Entries: []block.Entry{{Append: request.Append}}}, &outcomeSender{request.Append.EventCount, reply})
	}
}

// serveBlock executes a block that is not indirect.
func (v *voter) serveBlock(received *block.Block, sender block.Sender) {
	in := v.intake
	requests := in.blocks.ReadBlock(v.getTime(), received, sender)
	for i := range requests {
		request := &requests[i]
		request.ContentDigest, request.AbsentBefore = dedup.ComputeDigest(request.Append.Payload), in.index.Probe(request.Append.RequestID)
		request.Exemption = condition.FindExemption(&request.Append, v.state.machine.GetConditionView())
	}
	in.queued.Blocks = append(in.queued.Blocks, requests)
	in.scheduleStep()
}

// findAuthenticator returns that of the gateway's current process.
func (c *cluster) findAuthenticator(name string) *block.Authenticator {
	for _, gateway := range c.gateways {
		if gateway.name == name {
			return block.NewAuthenticator(gateway.receiptKey)
		}
	}
	return nil
}

// outcomeSender is the block.Sender of a block with one append.
type outcomeSender struct {
	eventCount int
	reply      func(forward.Outcome)
}

func (s *outcomeSender) QueueReply(reply *block.Reply) {
	for _, run := range reply.Runs {
		if run.Outcome != block.Deferred {
			s.reply(forward.Outcome{Receipt: run.GetReceipt(s.eventCount), Problem: run.Problem})
		}
	}
}

func (s *outcomeSender) FlushReplies() {}
