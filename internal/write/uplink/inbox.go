package uplink

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/block"
)

// inbox takes the frequent inputs of many goroutines while dispatcher.mutex is locked. Waiting for it would form a convoy: once
// one goroutine has waited 1 ms, sync.Mutex passes ownership in order, and each input costs a wake-up. See journal/decisions/blocks.md.
type inbox struct {
	newest atomic.Pointer[inboxInput]
	// byteCount covers the appends. It may exceed maxInboxBytes by one input for each concurrent caller.
	byteCount atomic.Int64
	// hasDrainer is true while a goroutine has yet to lock the mutex and apply the inputs.
	hasDrainer atomic.Bool
}

// inboxInput has appends, or else the reply of this voter to its own block.
type inboxInput struct {
	// next is the older input in the inbox, and the newer one in the result of takeAll.
	next      *inboxInput
	requests  []chain.Request
	byteCount int64
	reply     block.Reply
}

func (b *inbox) takeAll() (oldest *inboxInput) {
	if b.newest.Load() == nil {
		return nil
	}
	for current := b.newest.Swap(nil); current != nil; {
		b.byteCount.Add(-current.byteCount)
		current.next, oldest, current = oldest, current, current.next
	}
	return oldest
}

// AppendInChain implements chain.Appender.
func (d *dispatcher) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	d.AppendAll([]chain.Request{{Append: request, Position: position, Deadline: deadline, Callback: callback}})
}

// AppendAll implements chain.BulkAppender. The appends of one goroutine keep their order.
// While the inbox is full it delays its caller, so that the backlog stays in the clients' sockets.
func (d *dispatcher) AppendAll(requests []chain.Request) {
	// A reader with a backlog never blocks. Replies and writes would get one turn for each time slice of all such readers, and appends would expire here.
	if len(requests) >= backlogAppendCount {
		defer runtime.Gosched()
	}
	if d.tryInput(&inboxInput{requests: requests}) {
		return
	}
	// On one thread the holder of the mutex was preempted, and the other readers would fill the inbox before it runs again.
	if len(requests) >= backlogAppendCount && runtime.GOMAXPROCS(0) == 1 {
		d.applyInput(func(now clock.Instant) {
			d.applyInputsLocked(now, d.inbox.takeAll())
			d.applyInputLocked(now, &inboxInput{requests: requests})
		})
		return
	}
	for d.inbox.byteCount.Load() >= maxInboxBytes {
		time.Sleep(fullInboxDelay)
	}
	added := &inboxInput{requests: slices.Clone(requests)}
	for i := range requests {
		added.byteCount += int64(block.GetCost(&requests[i].Append))
	}
	d.queueInput(added)
}

// localSender is the block.Sender of the blocks that a voter sends to itself.
type localSender struct{ dispatcher *dispatcher }

func (s localSender) QueueReply(reply *block.Reply) {
	input := inboxInput{reply: *reply}
	// No link is involved, so a wait for a CPU or for the mutex must not count as its queue.
	input.reply.Residence = block.MaxTimeout
	if !s.dispatcher.tryInput(&input) {
		input.reply.Runs = slices.Clone(reply.Runs)
		s.dispatcher.queueInput(new(input))
	}
}

func (localSender) FlushReplies() {}

// tryInput applies input, after those in the inbox, unless that needs a wait.
func (d *dispatcher) tryInput(input *inboxInput) (isApplied bool) {
	if d.inbox.hasDrainer.Load() || !d.mutex.TryLock() {
		return false
	}
	now := clock.Now()
	d.applyInputsLocked(now, d.inbox.takeAll())
	d.applyInputLocked(now, input)
	d.unlockAndPerform(now, d.requestStepLocked(now))
	return true
}

func (d *dispatcher) queueInput(added *inboxInput) {
	d.inbox.byteCount.Add(added.byteCount)
	for isAdded := false; !isAdded; {
		added.next = d.inbox.newest.Load()
		isAdded = d.inbox.newest.CompareAndSwap(added.next, added)
	}
	if !d.inbox.hasDrainer.Swap(true) {
		go d.drainInbox()
	}
}

// drainInbox leaves the effects to other goroutines, and lasts while inputs arrive. The forwarder's state
// thereby stays in the cache of one core, and a step follows each full block while its appends are still there.
func (d *dispatcher) drainInbox() {
	for {
		d.mutex.Lock()
		oldest, now := d.inbox.takeAll(), clock.Now()
		for input := oldest; input != nil; input = input.next {
			d.applyInputLocked(now, input)
			if input.next == nil || d.forwarder.IsStepFull() || d.forwarder.GetResultCount() >= minHandedOffResultCount {
				if work := d.takeWorkLocked(now, d.requestStepLocked(now)); work != nil {
					go d.performWork(work)
				}
				now = clock.Now()
			}
		}
		d.mutex.Unlock()
		if d.inbox.newest.Load() == nil {
			// An input that was added before this store has started no drainer.
			d.inbox.hasDrainer.Store(false)
			if d.inbox.newest.Load() == nil || d.inbox.hasDrainer.Swap(true) {
				return
			}
		}
	}
}

func (d *dispatcher) applyInputsLocked(now clock.Instant, oldest *inboxInput) {
	for input := oldest; input != nil; input = input.next {
		d.applyInputLocked(now, input)
	}
}

func (d *dispatcher) applyInputLocked(now clock.Instant, input *inboxInput) {
	if len(input.reply.Runs) > 0 {
		d.forwarder.ReceiveBlockReply(now, d.memberName, &input.reply)
	}
	for i := range input.requests {
		request := &input.requests[i]
		entry := block.Entry{Append: request.Append, ChainPosition: request.Position}
		d.forwarder.SubmitAppend(now, &entry, clock.FromTime(request.Deadline), attemptToken{appendCompletion(request.Callback), request.Memory})
	}
}
