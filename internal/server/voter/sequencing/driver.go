package sequencing

import (
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// driver is the state of the sequencing goroutine, the only one that calls node.Sequencing.
// It implements node.SequencingDriver.
type driver struct {
	*Pipeline
	sequencing *node.Sequencing
	// proposer is nil unless the voter leads.
	proposer   *proposer
	isStopped  bool
	arrived    node.Inputs
	deliveries errgroup.Group
	// term is that of the latest StartTerm.
	term event.Term
	// confirmations is separate from deliveries, so that sequencing never waits for a heartbeat round.
	confirmations sync.WaitGroup
	// indexedOffset is what sequencing last received.
	indexedOffset event.Offset

	expiryTimer *time.Timer
	// timerExpiry is the instant for which expiryTimer was last set.
	timerExpiry clock.Instant
	// clockTimer repeats a step that had no timestamp.
	clockTimer *time.Timer
}

func (d *driver) run() {
	d.sequencing = node.NewSequencing(d, d.config.getLimits())
	d.sequencing.GetIndexedSequenceEnd, d.sequencing.RecordCommitted = d.index.GetKafkaSequenceEnd, d.recordCommitted
	d.sequencing.FindKafkaSequenceStart = d.config.FindKafkaSequenceStart
	if d.config.State != nil {
		d.sequencing.GetConditionView, d.sequencing.StartVersionLookup = d.config.State.GetConditionView, d.config.State.StartVersionLookup
	}
	d.deliveries.SetLimit(maxDeliveryCount)
	d.expiryTimer = time.AfterFunc(0, d.inbox.wakeup.Notify)
	defer d.expiryTimer.Stop()
	d.clockTimer = time.AfterFunc(0, d.inbox.wakeup.Notify)
	defer d.clockTimer.Stop()
	defer d.confirmations.Wait()
	for !d.isStopped {
		var hasBacklog bool
		d.arrived.Blocks, hasBacklog = d.inbox.blocks.takeBlocks(d.arrived.Blocks, maxStepRequests)
		d.applyInputs()
		// Admitted appends go before new requests. When this goroutine is the bottleneck, the
		// inbox therefore fills, and the cost of refusals falls on the callers of PrepareBlock.
		for d.proposer != nil && d.proposeBatch() {
			d.applyInputs()
		}
		if !d.isStopped && !hasBacklog {
			d.waitForInput()
		}
	}
	// Requests that were accepted before the stop still get their replies.
	d.arrived.Blocks = d.inbox.blocks.takeLastBlocks(d.arrived.Blocks)
	d.applyInputs()
}

func (d *driver) applyInputs() {
	d.isStopped = d.inbox.swapInputs(&d.arrived)
	d.sequencing.ApplyInputs(clock.Now(), &d.arrived)
	if d.inbox.isTrimDue.Load() {
		d.trimQueues()
	}
	d.arrived.Reset()
}

func (d *driver) proposeBatch() (hasProposed bool) {
	d.indexedOffset = d.index.GetIndexedOffset()
	return d.sequencing.ProposeBatch(clock.Now(), d.indexedOffset)
}

func (d *driver) StartTerm(logPosition event.LogPosition) {
	d.proposer, d.term = newProposer(&d.config, d.inbox.wakeup, logPosition), logPosition.Term
	d.index.CheckLeaderLogPosition(logPosition)
	if d.config.State != nil {
		d.config.State.CheckLeaderLogPosition(logPosition)
	}
	d.indexer.requestMaintenanceIfDue()
}

func (d *driver) StartProposal(draft *event.UnencodedBatch) { d.proposer.startProposal(draft) }

func (d *driver) HasRejection() bool { return d.proposer.hasRejection() }

func (d *driver) FinishTerm() (rejectedCount int) {
	rejectedCount, d.proposer = d.proposer.finishProposals(), nil
	_ = d.deliveries.Wait()
	return rejectedCount
}

func (d *driver) SelectTimestamp(now clock.Instant, logTime event.Timestamp) event.Timestamp {
	timestamp := d.config.SelectTimestamp(now, logTime)
	if timestamp == 0 {
		d.clockTimer.Reset(logclock.RetryDelay)
	}
	return timestamp
}

// StartDelivery calls the receivers on another goroutine, because they encode replies and may
// write to sockets.
func (d *driver) StartDelivery(replies sequencer.Replies) {
	final, unconfirmed := replies.SplitUnconfirmed()
	d.deliveries.Go(func() error {
		final.Deliver(clock.Now())
		return nil
	})
	if len(unconfirmed) > 0 {
		term, timeout := d.term, d.sequencing.GetSequencer().GetConfirmationTimeout()
		d.confirmations.Go(func() { d.deliverAfterConfirmation(unconfirmed, term, timeout) })
	}
}

// recordCommitted counts as a delivery, so it ends before the index is closed.
func (d *driver) recordCommitted(originals iter.Seq2[string, dedup.Original]) {
	d.deliveries.Go(func() error {
		for requestID, original := range originals {
			d.index.RecordCommitted(requestID, original)
		}
		return nil
	})
}

// deliverAfterConfirmation delivers refusals unchanged if the voter still leads term, and otherwise with a temporary error.
func (p *Pipeline) deliverAfterConfirmation(refusals sequencer.Replies, term event.Term, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	confirmed, err := p.config.ConfirmCommit(ctx)
	refusals.ApplyConfirmation(term, confirmed, err)
	refusals.Deliver(clock.Now())
}

func (d *driver) StartLookup(lookup node.Lookup) error {
	return d.lookups.addJob(lookupJob{
		requestID: lookup.RequestID,
		chainID:   lookup.ChainID,
		reportDeferral: func() {
			deferred := lookup
			deferred.IsDeferred = true
			d.inbox.addLookup(deferred)
		},
		reportUnreadableHit: func() {
			unreadable := lookup
			unreadable.HasUnreadableHit = true
			d.inbox.addLookup(unreadable)
		},
		complete: func(result dedup.Result, err error) {
			completed := lookup
			completed.Result, completed.Err = result, err
			d.inbox.addLookup(completed)
		},
	})
}

// waitForInput wakes for index progress only while the sequencer waits for it, because the index
// advances after every commit.
func (d *driver) waitForInput() {
	current := d.sequencing.GetSequencer()
	if current != nil {
		if expiry := current.GetNextExpiry(); expiry != d.timerExpiry && expiry != clock.Never {
			d.timerExpiry = expiry
			d.expiryTimer.Reset(expiry.Sub(clock.Now()))
		}
	}
	if current == nil || !current.IsWaitingForIndex() {
		<-d.inbox.wakeup
	} else if progress := d.indexer.progress.Subscribe(); d.index.GetIndexedOffset() == d.indexedOffset {
		select {
		case <-d.inbox.wakeup:
		case <-progress:
		}
	}
}
