package intake

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// driver is the state of the sequencing goroutine, the only one that calls the sequencer.
type driver struct {
	*Pipeline
	// current is nil unless the voter leads.
	current   *sequencer.Sequencer
	admission Admission
	isStopped bool

	expiryTimer *time.Timer
	// timerExpiry is the instant for which expiryTimer was last set.
	timerExpiry clock.Instant
}

func (d *driver) run() {
	d.expiryTimer = time.AfterFunc(0, d.inbox.wakeup.notify)
	defer d.expiryTimer.Stop()
	var arrived inputs
	for {
		d.inbox.swapInputs(&arrived)
		d.applyInputs(&arrived)
		arrived.reset()
		switch {
		case d.isStopped:
			return
		case d.current == nil:
			<-d.inbox.wakeup
		default:
			d.advanceSequencer()
		}
	}
}

func (d *driver) applyInputs(arrived *inputs) {
	for _, received := range arrived.controls {
		d.applyControl(received)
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
	// Acknowledgements leave before Propose, which can wait for the Raft mutex.
	d.current.DeliverReplies()
	now := clock.Now()
	for i := range arrived.requests {
		d.current.Submit(now, arrived.requests[i])
	}
}

func (d *driver) applyControl(received control) {
	switch received.kind {
	case controlLead:
		d.endTerm()
		d.current = sequencer.New(sequencer.GetDefaultLimits(), received.tip)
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
		d.current.StepDown()
		d.current.DeliverReplies()
		d.current = nil
	}
}

// advanceSequencer proposes one batch, so that controls take effect between batches, or waits
// for a reason to try again.
func (d *driver) advanceSequencer() {
	indexedOffset := d.index.GetIndexedOffset()
	d.current.SetIndexedOffset(indexedOffset)
	d.startLookups()
	now := time.Now()
	batch := d.current.NextBatch(clock.FromTime(now), event.Timestamp(now.UnixNano()))
	if batch != nil && !d.config.Propose(batch) {
		d.current.RejectBatch()
		d.endTerm()
		return
	}
	d.startLookups()
	d.current.DeliverReplies()
	if batch == nil {
		d.waitForInput(indexedOffset)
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

// waitForInput takes the offset that the sequencer last received. The index advances after
// every commit, so it is a reason to wake only while the sequencer waits for it.
func (d *driver) waitForInput(indexedOffset event.Offset) {
	if expiry := d.current.GetNextExpiry(); expiry != d.timerExpiry && expiry != clock.Never {
		d.timerExpiry = expiry
		d.expiryTimer.Reset(expiry.Sub(clock.Now()))
	}
	if !d.current.IsWaitingForIndex() {
		<-d.inbox.wakeup
		return
	}
	if progress := d.indexer.progress.subscribe(); d.index.GetIndexedOffset() == indexedOffset {
		select {
		case <-d.inbox.wakeup:
		case <-progress:
		}
	}
}
