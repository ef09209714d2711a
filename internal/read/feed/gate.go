package feed

import (
	"container/list"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// gate admits transfers in arrival order, as its feedplan.Pacer allows. A source's gate admits
// more while it has a feedplan.ReaderCredit.
type gate struct {
	mutex  sync.Mutex
	pacer  *feedplan.Pacer
	credit feedplan.ReaderCredit
	// queue holds the *permit values that are not yet granted.
	queue list.List
	// hasTimer is true while a timer is set for the end of the pacer's pause.
	hasTimer bool
}

// permit is a reservation at a gate. Its holder must call release, also if it was never granted.
type permit struct {
	gate    *gate
	request fetchRequest
	granted chan struct{}
	// These are guarded by the gate's mutex. element is nil once the permit has left the queue.
	byteCount int
	element   *list.Element
}

func newGate(maxWindowBytes int) *gate { return &gate{pacer: feedplan.NewPacer(maxWindowBytes)} }

func (g *gate) requestPermit(request fetchRequest, byteCount int) *permit {
	requested := &permit{gate: g, request: request, granted: make(chan struct{}), byteCount: byteCount}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requested.element = g.queue.PushBack(requested)
	g.grantPermitsLocked()
	return requested
}

func (g *gate) grantPermitsLocked() {
	now := clock.Now()
	for g.queue.Len() > 0 {
		first := g.queue.Front().Value.(*permit)
		isAdmitted, retryTime := g.pacer.Admit(now, first.byteCount)
		if !isAdmitted {
			if retryTime != clock.Never && !g.hasTimer {
				g.hasTimer = true
				time.AfterFunc(retryTime.Sub(now), g.endPause)
			}
			g.spendCreditLocked()
			return
		}
		g.grantPermitLocked(first)
	}
}

func (g *gate) grantPermitLocked(queued *permit) {
	g.queue.Remove(queued.element)
	queued.element = nil
	close(queued.granted)
}

func (g *gate) spendCreditLocked() {
	for g.credit.IsAvailable(g.pacer) {
		next := g.findHighestReaderLocked()
		if next == nil {
			return
		}
		if g.credit.IsOldestRequestNext() {
			next = g.queue.Front().Value.(*permit)
		}
		g.credit.SpendBytes(g.pacer, next.byteCount)
		g.grantPermitLocked(next)
	}
}

// findHighestReaderLocked returns the oldest permit with the highest readerOffset, or nil if no reader waits.
func (g *gate) findHighestReaderLocked() (highest *permit) {
	for element := g.queue.Front(); element != nil; element = element.Next() {
		queued := element.Value.(*permit)
		if queued.request.priority == feedplan.PriorityReplay && (highest == nil || queued.request.readerOffset > highest.request.readerOffset) {
			highest = queued
		}
	}
	return highest
}

func (g *gate) endPause() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.hasTimer = false
	g.grantPermitsLocked()
}

// release is idempotent.
func (p *permit) release() {
	g := p.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if p.element != nil {
		g.queue.Remove(p.element)
	} else {
		g.pacer.Release(p.byteCount)
	}
	p.element, p.byteCount = nil, 0
	g.grantPermitsLocked()
}

func (g *gate) observeTransfer(transfer feedplan.Transfer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pacer.ObserveTransfer(clock.Now(), transfer)
}

func (g *gate) observeCommit(byteCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pacer.ObserveCommit(clock.Now())
	g.credit.ObserveCommit(byteCount)
	g.spendCreditLocked()
}

func (g *gate) isTrafficNegligible() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.pacer.IsTrafficNegligible(clock.Now())
}
