package intake

import (
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// maxRefusedLinks bounds inputs.refusedLinks. Beyond it, successors are refused at their deadlines.
const maxRefusedLinks = 16 << 10

type controlKind uint8

const (
	controlLead controlKind = iota
	controlCommit
	controlStepDown
	controlAdmission
	controlStop
)

// control is one call from the voter.
type control struct {
	kind      controlKind
	tip       event.Tip
	admission Admission
}

// completedLookup is a worker's result for the sequencer that asked, whose term may be over.
type completedLookup struct {
	requester *sequencer.Sequencer
	requestID string
	result    dedup.Result
	err       error
}

// inputs is what arrived during one step of the driver.
type inputs struct {
	controls []control
	lookups  []completedLookup
	requests []sequencer.Request
	// refusedLinks belong to the appends for which the inbox had no capacity.
	refusedLinks []chain.Link
}

// reset keeps the slices' capacity.
func (i *inputs) reset() {
	clear(i.lookups)
	clear(i.requests)
	i.controls, i.lookups, i.requests = i.controls[:0], i.lookups[:0], i.requests[:0]
	i.refusedLinks = nil
}

// inbox passes inputs to the driver. Its mutex is held only to append to a slice or to swap
// slices, so that neither connection goroutines nor the Raft mutex wait for sequencing.
type inbox struct {
	wakeup          notify.Signal
	maxRequestBytes int
	isTrimDue       atomic.Bool

	mutex        sync.Mutex
	queued       inputs
	requestBytes int
	isLeading    bool
	isStopped    bool
}

func newInbox(maxRequestBytes int) *inbox {
	return &inbox{wakeup: notify.NewSignal(), maxRequestBytes: maxRequestBytes}
}

func (b *inbox) addRequest(request *sequencer.Request) (err error) {
	isFirst := false
	b.mutex.Lock()
	switch {
	case b.isStopped || !b.isLeading && request.Link.IsZero():
		// The driver answers an append of a chain, after the acknowledgements of the ended term.
		err = sequencer.ErrNotLeader
	case b.requestBytes >= b.maxRequestBytes:
		err = sequencer.ErrQueueFull
		if !request.Link.IsZero() && len(b.queued.refusedLinks) < maxRefusedLinks {
			b.queued.refusedLinks = append(b.queued.refusedLinks, request.Link)
		}
	default:
		isFirst = len(b.queued.requests) == 0
		b.queued.requests = append(b.queued.requests, *request)
		b.requestBytes += sequencer.GetQueuedBytes(&request.Append)
	}
	b.mutex.Unlock()
	if isFirst {
		b.wakeup.Notify()
	}
	return err
}

// addControl lets a control supersede a directly preceding one of the same kind.
func (b *inbox) addControl(added control) {
	defer b.wakeup.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStopped {
		return
	}
	if added.kind != controlCommit && added.kind != controlAdmission {
		b.isLeading, b.isStopped = added.kind == controlLead, added.kind == controlStop
	}
	if last := len(b.queued.controls) - 1; last >= 0 && b.queued.controls[last].kind == added.kind {
		b.queued.controls = b.queued.controls[:last]
	}
	b.queued.controls = append(b.queued.controls, added)
}

func (b *inbox) addLookup(added completedLookup) {
	b.mutex.Lock()
	b.queued.lookups = append(b.queued.lookups, added)
	b.mutex.Unlock()
	b.wakeup.Notify()
}

// swapInputs exchanges the queued inputs with the empty ones in target.
func (b *inbox) swapInputs(target *inputs, includesRequests bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.controls, b.queued.controls = b.queued.controls, target.controls
	target.lookups, b.queued.lookups = b.queued.lookups, target.lookups
	if includesRequests {
		target.requests, b.queued.requests, b.requestBytes = b.queued.requests, target.requests, 0
		target.refusedLinks, b.queued.refusedLinks = b.queued.refusedLinks, nil
	}
}

func (b *inbox) isLeader() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isLeading
}
