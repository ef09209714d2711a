package intake

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// maxDeliveryCount bounds the goroutines that call callbacks.
const maxDeliveryCount = 64

// driver is the state of the sequencing goroutine, the only one that calls the sequencer.
type driver struct {
	*Pipeline
	// current and proposer are nil unless the voter leads.
	current    *sequencer.Sequencer
	proposer   *proposer
	admission  Admission
	isStopped  bool
	arrived    inputs
	deliveries errgroup.Group
	// indexedOffset is what current last received.
	indexedOffset event.Offset
	// logTime is the timestamp of the last batch in the leader's log.
	logTime event.Timestamp

	expiryTimer *time.Timer
	// timerExpiry is the instant for which expiryTimer was last set.
	timerExpiry clock.Instant
}

func (d *driver) run() {
	d.deliveries.SetLimit(maxDeliveryCount)
	d.expiryTimer = time.AfterFunc(0, d.inbox.wakeup.Notify)
	defer d.expiryTimer.Stop()
	for {
		// Requests that were accepted before the stop still get their replies.
		wasStopped := d.isStopped
		d.applyInputs(true)
		if wasStopped {
			return
		}
		// Admitted appends go before new requests. When this goroutine is the bottleneck, the
		// inbox therefore fills, and the cost of refusals falls on the callers of Append.
		for d.current != nil && d.proposeBatch() {
			d.applyInputs(false)
		}
		if !d.isStopped {
			d.waitForInput()
		}
	}
}

func (d *driver) applyInputs(includesRequests bool) {
	arrived := &d.arrived
	d.inbox.swapInputs(arrived, includesRequests)
	defer arrived.reset()
	if includesRequests && d.inbox.isTrimDue.Load() {
		defer d.trimQueues()
	}
	for _, received := range arrived.controls {
		d.applyControl(received)
	}
	if d.current != nil && d.proposer.hasRejection() {
		d.endTerm()
	}
	if d.current == nil {
		for i := range arrived.requests {
			arrived.requests[i].Callback(event.Receipt{}, sequencer.ErrNotLeader)
		}
		return
	}
	for _, lookup := range arrived.lookups {
		if lookup.requester == d.current {
			d.current.CompleteLookup(lookup.requestID, lookup.result, lookup.err)
		}
	}
	d.startDelivery()
	d.current.Submit(clock.Now(), arrived.requests...)
	for _, link := range arrived.refusedLinks {
		d.current.RefuseSuccessors(link)
	}
}

func (d *driver) applyControl(received control) {
	switch received.kind {
	case controlLead:
		d.endTerm()
		d.current = sequencer.New(sequencer.GetDefaultLimits(), received.tip)
		d.proposer = newProposer(&d.config, d.inbox.wakeup, received.tip)
		d.logTime = received.tip.Timestamp
		d.index.CheckLeaderTip(received.tip)
		d.indexer.requestMaintenanceIfDue()
	case controlCommit:
		if d.current != nil {
			d.current.Commit(received.tip)
		}
	case controlAdmission:
		d.admission = received.admission
	case controlStepDown, controlStop:
		d.endTerm()
		d.isStopped = received.kind == controlStop
	}
	if d.current != nil {
		d.current.SetAdmission(d.admission)
	}
}

func (d *driver) endTerm() {
	if d.current != nil {
		d.current.StepDown(d.proposer.finishProposals())
		// Whoever resends an append of a chain must first have the acknowledgements of its predecessors.
		_ = d.deliveries.Wait()
		d.current.TakeReplies().Deliver()
		d.current, d.proposer = nil, nil
	}
}

// proposeBatch proposes at most one batch, so that controls take effect between batches.
func (d *driver) proposeBatch() (hasProposed bool) {
	d.indexedOffset = d.index.GetIndexedOffset()
	d.current.SetIndexedOffset(d.indexedOffset)
	now := clock.Now()
	draft := d.buildBatch(now, d.config.SelectTimestamp(now, d.logTime))
	if draft != nil {
		d.logTime = draft.Timestamp
		d.proposer.startProposal(draft)
	}
	d.startLookups()
	d.startDelivery()
	return draft != nil
}

// startDelivery calls the callbacks on another goroutine, because they encode replies and may
// write to sockets.
func (d *driver) startDelivery() {
	if replies := d.current.TakeReplies(); len(replies) > 0 {
		d.deliveries.Go(func() error {
			d.config.GroupReplies(replies.Deliver)
			return nil
		})
	}
}

func (d *driver) startLookups() {
	for requester := d.current; ; {
		requestID, exists := requester.NextLookup()
		if !exists {
			return
		}
		err := d.lookups.addJob(requestID, func(result dedup.Result, err error) {
			d.inbox.addLookup(completedLookup{requester: requester, requestID: requestID, result: result, err: err})
		})
		if err != nil {
			requester.CompleteLookup(requestID, dedup.Result{}, err)
		}
	}
}

// waitForInput wakes for index progress only while the sequencer waits for it, because the index
// advances after every commit.
func (d *driver) waitForInput() {
	if d.current != nil {
		if expiry := d.current.GetNextExpiry(); expiry != d.timerExpiry && expiry != clock.Never {
			d.timerExpiry = expiry
			d.expiryTimer.Reset(expiry.Sub(clock.Now()))
		}
	}
	if d.current == nil || !d.current.IsWaitingForIndex() {
		<-d.inbox.wakeup
	} else if progress := d.indexer.progress.Subscribe(); d.index.GetIndexedOffset() == d.indexedOffset {
		select {
		case <-d.inbox.wakeup:
		case <-progress:
		}
	}
}
