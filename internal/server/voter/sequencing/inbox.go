package sequencing

import (
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// inbox passes inputs to the driver. Its mutex is held only to append to a slice or to take the
// inputs, so that the Raft mutex never waits for sequencing. An accepted block takes no mutex.
type inbox struct {
	wakeup    notify.Signal
	isTrimDue atomic.Bool
	// isLeading is written under mutex, so a request that saw it never precedes the ControlLead.
	isLeading atomic.Bool
	blocks    *blockQueue

	mutex sync.Mutex
	// queued has no Blocks.
	queued    node.Inputs
	isStopped bool
}

func newInbox(maxRequestBytes int) *inbox {
	return &inbox{wakeup: notify.NewSignal(), blocks: newBlockQueue(maxRequestBytes)}
}

// addBlock returns false after the Pipeline has stopped.
func (b *inbox) addBlock(requests []sequencer.Request) (isAdded bool) {
	defer b.wakeup.Notify()
	return b.blocks.addBlock(requests)
}

func (b *inbox) addRefusedPosition(position chain.Position) {
	b.mutex.Lock()
	if len(b.queued.RefusedPositions) < maxRefusedPositions {
		b.queued.RefusedPositions = append(b.queued.RefusedPositions, position)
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

// swapInputs exchanges the queued inputs, except blocks, with the empty ones in target. The driver takes
// the blocks first, so that it has every control that preceded them.
func (b *inbox) swapInputs(target *node.Inputs) (isStopped bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.Controls, b.queued.Controls = b.queued.Controls, target.Controls
	target.Lookups, b.queued.Lookups = b.queued.Lookups, target.Lookups
	target.RefusedPositions, b.queued.RefusedPositions = b.queued.RefusedPositions, nil
	return b.isStopped
}

func (b *inbox) isLeader() bool { return b.isLeading.Load() }
