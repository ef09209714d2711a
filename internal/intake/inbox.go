package intake

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/node"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// maxRefusedLinks bounds node.Inputs.RefusedLinks. Beyond it, successors are refused at their deadlines.
const maxRefusedLinks = 16 << 10

// inbox passes inputs to the driver. Its mutex is held only to append to a slice or to take the
// inputs, so that the Raft mutex never waits for sequencing. An accepted request takes no mutex.
type inbox struct {
	wakeup    notify.Signal
	isTrimDue atomic.Bool
	// isLeading is written under mutex, so a request that saw it never precedes the ControlLead.
	isLeading atomic.Bool
	requests  requestQueue

	mutex sync.Mutex
	// queued has no Requests.
	queued    node.Inputs
	isStopped bool
}

func newInbox(maxRequestBytes int) *inbox {
	return &inbox{wakeup: notify.NewSignal(), requests: requestQueue{maxBytes: int64(maxRequestBytes)}}
}

func (b *inbox) addRequest(request *sequencer.Request) error {
	if !b.isLeader() && request.Link.IsZero() {
		// The driver answers an append of a chain, after the acknowledgements of the ended term.
		return sequencer.ErrNotLeader
	}
	wasEmpty, err := b.requests.addRequest(request)
	if wasEmpty {
		b.wakeup.Notify()
	} else if errors.Is(err, sequencer.ErrQueueFull) && !request.Link.IsZero() {
		b.addRefusedLink(request.Link)
	}
	return err
}

func (b *inbox) addRefusedLink(link chain.Link) {
	b.mutex.Lock()
	if len(b.queued.RefusedLinks) < maxRefusedLinks {
		b.queued.RefusedLinks = append(b.queued.RefusedLinks, link)
	}
	b.mutex.Unlock()
	b.wakeup.Notify()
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
		b.isLeading.Store(added.Kind == node.ControlLead)
		b.isStopped = isFinal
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

// swapInputs exchanges the queued inputs, except requests, with the empty ones in target. The driver takes
// the requests first, so that it has every control that preceded them.
func (b *inbox) swapInputs(target *node.Inputs, includesRefusals bool) (isStopped bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.Controls, b.queued.Controls = b.queued.Controls, target.Controls
	target.Lookups, b.queued.Lookups = b.queued.Lookups, target.Lookups
	if includesRefusals {
		target.RefusedLinks, b.queued.RefusedLinks = b.queued.RefusedLinks, nil
	}
	return b.isStopped
}

func (b *inbox) isLeader() bool { return b.isLeading.Load() }
