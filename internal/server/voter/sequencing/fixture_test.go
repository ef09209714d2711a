package sequencing

import (
	"context"
	"errors"
	"log/slog"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const testDirectory = "/data/index"

// fakeVoter is a single voter's log. Like a real voter, it calls the Pipeline under its mutex.
type fakeVoter struct {
	t    testing.TB
	disk vfs.FS
	*Pipeline
	stopPipeline func()
	commits      notify.Broadcast

	mutex     sync.Mutex
	batches   []event.Batch
	committed event.LogPosition
	// leaderTerm is 0 unless the voter leads.
	leaderTerm    event.Term
	hasLostQuorum bool
	// isReadBlocked makes ReadBatchAt wait until its context ends.
	isReadBlocked bool
}

func newLeader(t testing.TB, disk vfs.FS) *fakeVoter {
	voter := &fakeVoter{t: t, disk: disk}
	voter.startPipeline()
	voter.becomeLeader()
	return voter
}

// startPipeline gives the index four tables of 340 entries.
// It uses S2 because a pooled zstd encoder has a channel, which synctest bubbles cannot share.
func (v *fakeVoter) startPipeline() {
	v.Pipeline, v.stopPipeline = runPipeline(v.t, Config{FS: v.disk, IndexDirectory: testDirectory, IndexMemoryBytes: 64 << 10, Log: v, Codec: event.CodecS2, Propose: v.proposeBatch, ConfirmCommit: v.confirmCommit})
}

func runPipeline(t testing.TB, config Config) (pipeline *Pipeline, stop func()) {
	config.SelectTimestamp = func(_ clock.Instant, logTime event.Timestamp) event.Timestamp { return logTime + 1 }
	if config.GetFeatureLevel == nil {
		config.GetFeatureLevel = getMaxFeatureLevel
	}
	config.Scheduler = new(background.Scheduler)
	config.Logger = slog.New(slog.DiscardHandler)
	pipeline, err := New(config)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- pipeline.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		requireNoError(t, <-result)
	})
	t.Cleanup(stop)
	return pipeline, stop
}

// callbackReceiver passes the results of its requests to a callback.
type callbackReceiver struct{ callback service.AppendCallback }

func (r *callbackReceiver) ReceiveReplies(_ clock.Instant, replies sequencer.Replies, _ *sequencer.DeliveryBuffers) {
	for _, reply := range replies {
		if !reply.IsDeferred {
			r.callback(reply.Receipt, reply.Err)
		}
	}
}

func (r *callbackReceiver) FlushReplies() {}

// AppendInChain submits a block with one append.
func (p *Pipeline) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	address := sequencer.Address{Receiver: &callbackReceiver{callback}}
	p.PrepareBlock([]sequencer.Request{{Append: request, ChainPosition: position, Deadline: clock.FromTime(deadline), Address: address}})()
}

func (p *Pipeline) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	p.AppendInChain(request, chain.Position{}, deadline, callback)
}

func getMaxFeatureLevel() wire.FeatureLevel { return wire.MaxFeatureLevel }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (v *fakeVoter) runLocked(function func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	function()
}

func (v *fakeVoter) LogPosition() (logPosition event.LogPosition) {
	v.runLocked(func() { logPosition = v.committed })
	return logPosition
}

func (v *fakeVoter) ReadBatches(ctx context.Context, from event.Index, _ int) (batches []event.Batch, err error) {
	for ctx.Err() == nil {
		nextCommit := v.commits.Subscribe()
		if v.LogPosition().Index >= from {
			v.runLocked(func() { batches = v.batches[from-1 : v.committed.Index] })
			return batches, nil
		}
		notify.Wait(ctx, nextCommit)
	}
	return nil, ctx.Err()
}

func (v *fakeVoter) IsCold(event.Offset) bool { return false }

// ReadForLookup returns copies, which release overwrites.
func (v *fakeVoter) ReadForLookup(ctx context.Context, from, end event.Offset) (batches []event.Batch, release func(), err error) {
	v.runLocked(func() {
		if committed := v.batches[:v.committed.Index]; !v.isReadBlocked {
			findBatch := func(offset event.Offset) int {
				return sort.Search(len(committed), func(i int) bool { return committed[i].EndOffset() > offset })
			}
			for _, batch := range committed[findBatch(from) : findBatch(end-1)+1] {
				batches = append(batches, append(event.Batch(nil), batch...))
			}
		}
	})
	if batches == nil {
		<-ctx.Done()
	}
	return batches, func() {
		for _, batch := range batches {
			clear(batch)
		}
	}, ctx.Err()
}

// commitLocked replaces any uncommitted batches.
func (v *fakeVoter) commitLocked(batch event.Batch) {
	v.batches, v.committed = append(v.batches[:v.committed.Index], batch), batch.LogPosition()
	v.commits.Notify()
}

func (v *fakeVoter) proposeBatch(batch event.Batch) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case batch.Term() != v.leaderTerm:
		return false
	case !batch.Follows(v.batches[len(v.batches)-1].LogPosition()):
		v.t.Errorf("batch %d does not extend the log", batch.Index())
	case v.hasLostQuorum:
		v.batches = append(v.batches, batch)
	default:
		v.commitLocked(batch)
		v.ApplyControl(node.Control{Kind: node.ControlCommit, LogPosition: v.committed})
	}
	return true
}

func (v *fakeVoter) confirmCommit(ctx context.Context) (event.LogPosition, error) {
	for ctx.Err() == nil {
		nextCommit, hasQuorum := v.commits.Subscribe(), false
		if v.runLocked(func() { hasQuorum = !v.hasLostQuorum }); hasQuorum {
			return v.LogPosition(), nil
		}
		notify.Wait(ctx, nextCommit)
	}
	return event.LogPosition{}, problem.Errorf(problem.NoQuorum, "no majority confirmed the leader")
}

func (v *fakeVoter) becomeLeader() {
	v.runLocked(func() {
		v.ApplyControl(node.Control{Kind: node.ControlStepDown})
		v.leaderTerm, v.hasLostQuorum = v.committed.Term+1, false
		v.commitLocked(event.BuildBatch(v.committed, v.leaderTerm, 0, 0, nil))
		v.ApplyControl(node.Control{Kind: node.ControlLead, LogPosition: v.committed})
	})
}

type appendResult struct {
	receipt event.Receipt
	err     error
}

func newAppend(requestID, after string) event.Append {
	return event.Append{RequestID: requestID, After: after, EventCount: 1, Payload: []byte(requestID)}
}

func (v *fakeVoter) startAppend(requestID, after string) <-chan appendResult {
	result := make(chan appendResult, 1)
	v.Append(newAppend(requestID, after), time.Now().Add(service.DefaultTimeout), func(receipt event.Receipt, err error) {
		result <- appendResult{receipt: receipt, err: err}
		close(result) // A second reply panics.
	})
	return result
}

func (v *fakeVoter) requireReceipt(requestID string, offset int, isDuplicate bool) {
	v.t.Helper()
	expected := appendResult{receipt: event.Receipt{Offset: event.Offset(offset), Count: 1, Duplicate: isDuplicate}}
	if actual := <-v.startAppend(requestID, ""); actual != expected {
		v.t.Fatalf("%s got %+v, %v, expected %+v", requestID, actual.receipt, actual.err, expected.receipt)
	}
}

func (v *fakeVoter) requireError(result <-chan appendResult, expected error) {
	v.t.Helper()
	if actual := <-result; !errors.Is(actual.err, expected) {
		v.t.Fatalf("got %+v, %v, expected %v", actual.receipt, actual.err, expected)
	}
}
