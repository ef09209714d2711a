package intake

import (
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/node"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// maxRefusedLinks bounds node.Inputs.RefusedLinks. Beyond it, successors are refused at their deadlines.
const maxRefusedLinks = 16 << 10

// inbox passes inputs to the driver. Its mutex is held only to append to a slice or to swap
// slices, so that neither connection goroutines nor the Raft mutex wait for sequencing.
type inbox struct {
	wakeup          notify.Signal
	maxRequestBytes int
	isTrimDue       atomic.Bool

	mutex        sync.Mutex
	queued       node.Inputs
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
		if !request.Link.IsZero() && len(b.queued.RefusedLinks) < maxRefusedLinks {
			b.queued.RefusedLinks = append(b.queued.RefusedLinks, request.Link)
		}
	default:
		isFirst = len(b.queued.Requests) == 0
		b.queued.Requests = append(b.queued.Requests, *request)
		b.requestBytes += sequencer.GetQueuedBytes(&request.Append)
	}
	b.mutex.Unlock()
	if isFirst {
		b.wakeup.Notify()
	}
	return err
}

// addControl lets a control supersede a directly preceding one of the same kind. No control follows one that isFinal.
func (b *inbox) addControl(added node.Control, isFinal bool) {
	defer b.wakeup.Notify()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStopped {
		return
	}
	if added.Kind == node.ControlLead || added.Kind == node.ControlStepDown {
		b.isLeading, b.isStopped = added.Kind == node.ControlLead, isFinal
	}
	if last := len(b.queued.Controls) - 1; last >= 0 && b.queued.Controls[last].Kind == added.Kind {
		b.queued.Controls = b.queued.Controls[:last]
	}
	b.queued.Controls = append(b.queued.Controls, added)
}

func (b *inbox) addLookup(added node.Lookup) {
	b.mutex.Lock()
	b.queued.Lookups = append(b.queued.Lookups, added)
	b.mutex.Unlock()
	b.wakeup.Notify()
}

// swapInputs exchanges the queued inputs with the empty ones in target.
func (b *inbox) swapInputs(target *node.Inputs, includesRequests bool) (isStopped bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.Controls, b.queued.Controls = b.queued.Controls, target.Controls
	target.Lookups, b.queued.Lookups = b.queued.Lookups, target.Lookups
	if includesRequests {
		target.Requests, b.queued.Requests, b.requestBytes = b.queued.Requests, target.Requests, 0
		target.RefusedLinks, b.queued.RefusedLinks = b.queued.RefusedLinks, nil
	}
	return b.isStopped
}

func (b *inbox) isLeader() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isLeading
}
