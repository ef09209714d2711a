package sim

import (
	"path"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/sequencer"
)

var notLeaderOutcome = forward.Outcome{Problem: problem.Convert(sequencer.ErrNotLeader, problem.NotLeader)}

// intake is a voter process's request ID index, and its work as the leader.
type intake struct {
	index *dedup.Index
	// sequencer is nil unless the voter is serving in tip.Term.
	sequencer *sequencer.Sequencer
	// tip is the last batch that the sequencer built.
	tip   event.Tip
	reads []pendingRead
}

type pendingRead struct {
	round raft.ReadRound
	reply func(forward.Outcome)
}

func (v *voter) openIndex() {
	c := v.cluster
	index, err := dedup.Open(dedup.Config{
		FS: v.disk.data, Directory: path.Join(dataDirectory, dedup.DirectoryName), Key: dedup.Key{c.random.Uint64(), c.random.Uint64()},
		Hash:        func(key dedup.Key, requestID []byte) uint64 { return dedup.SipHash(key, requestID) & c.indexHashMask },
		MemoryBytes: 64 << 10, MaxTableEntries: c.indexTableEntries,
	})
	c.checker.requireSuccess(err)
	v.intake = intake{index: index}
}

// updateIndex lags behind the commit index by a random amount, as the indexing goroutine does.
func (v *voter) updateIndex() {
	index := v.intake.index
	if next := index.GetNextIndex(); next <= v.summary.Commit.Index && v.cluster.drawChance(0.7) {
		for _, batch := range v.readCommitted(next) {
			if index.Insert(batch) != nil {
				break
			}
		}
	}
	if !v.disk.isStalled {
		v.maintainIndex()
	}
}

func (v *voter) maintainIndex() {
	for range 8 {
		if backlog, err := v.intake.index.Maintain(); backlog == 0 || err != nil {
			return
		}
	}
}

// updateIntake follows a change of the replica's summary.
func (v *voter) updateIntake() {
	in, summary := &v.intake, &v.summary
	if in.sequencer != nil && summary.Commit.Term == in.tip.Term {
		in.sequencer.Commit(summary.Commit)
	}
	switch {
	case in.sequencer != nil && !summary.IsServing:
		in.sequencer.StepDown(0)
		in.sequencer.TakeReplies().Deliver()
		in.sequencer = nil
	case in.sequencer == nil && summary.IsServing:
		in.sequencer, in.tip = sequencer.New(v.cluster.sequencerLimits, summary.Commit), summary.Commit
		in.index.CheckLeaderTip(summary.Commit)
	case in.sequencer != nil:
		v.schedule(0, v.advanceSequencer)
	}
	in.reads = slices.DeleteFunc(in.reads, func(read pendingRead) bool {
		switch {
		case summary.ConfirmedRound >= read.round:
			read.reply(forward.Outcome{Commit: summary.Commit})
		case summary.Leader != v.id:
			read.reply(notLeaderOutcome)
		default:
			return false
		}
		return true
	})
}

func (v *voter) advanceSequencer() {
	current := v.intake.sequencer
	if current == nil {
		return
	}
	current.SetAdmission(sequencer.SelectAdmission(v.summary.IsStorageExhausted, v.summary.IsCommitStalled, v.summary.IsTransferring || v.summary.IsBacklogged))
	current.SetIndexedOffset(v.intake.index.GetIndexedOffset())
	timestamp := v.logClock.SelectTimestamp(v.getTime(), v.readWallClock(), v.intake.tip.Timestamp)
	v.cluster.checker.checkTimestamp(v, timestamp)
	buildBatch := func() *event.Draft {
		if draft := current.NextControlBatch(&v.state.queue, timestamp); draft != nil {
			return draft
		}
		return current.NextBatch(v.getTime(), timestamp)
	}
	for draft := buildBatch(); draft != nil; draft = buildBatch() {
		batch := draft.Encode(event.CodecNone).ChainTo(v.intake.tip)
		v.intake.tip = batch.Tip()
		v.applyReplicaInput(func(now clock.Instant) { v.replica.Propose(now, batch) })
	}
	for requestID, exists := current.NextLookup(); exists; requestID, exists = current.NextLookup() {
		// The result is stale by the time that it arrives, so the sequencer must check again.
		result, err := v.intake.index.Lookup(requestID, v.cluster.checker.getBatchAt)
		v.schedule(v.cluster.drawDuration(0, 10*v.cluster.maxDiskDelay), v.bindLookup(current, requestID, result, err))
	}
	current.TakeReplies().Deliver()
}

func (v *voter) bindLookup(requester *sequencer.Sequencer, requestID string, result dedup.Result, err error) func() {
	return func() {
		if v.intake.sequencer == requester {
			requester.CompleteLookup(requestID, result, err)
			v.advanceSequencer()
		}
	}
}

// serveRequest executes one copy of an operation from an uplink.
func (v *voter) serveRequest(request forward.Request, reply func(forward.Outcome)) {
	switch {
	case request.Kind == forward.KindConfirmCommit:
		v.applyReplicaInput(func(now clock.Instant) {
			if round, isLeader := v.replica.RequestRead(now); isLeader {
				v.intake.reads = append(v.intake.reads, pendingRead{round: round, reply: reply})
			} else {
				reply(notLeaderOutcome)
			}
		})
		v.updateIntake()
	case v.intake.sequencer == nil:
		reply(notLeaderOutcome)
	case request.Kind == forward.KindState:
		v.serveStateWrite(request, reply)
	default:
		v.intake.sequencer.Submit(v.getTime(), sequencer.Request{
			Append: request.Append, ContentHash: request.Append.HashContent(),
			Deadline: v.getTime().Add(request.Timeout), AbsentBefore: v.intake.index.Probe(request.Append.RequestID),
			Callback: func(receipt event.Receipt, err error) {
				outcome := forward.Outcome{Receipt: receipt}
				if err != nil {
					outcome.Problem = problem.Convert(err, problem.OutcomeUnknown)
				}
				reply(outcome)
			},
		})
		v.schedule(v.cluster.drawDuration(0, time.Millisecond), v.advanceSequencer)
	}
}
