package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// readAhead hides the store's latency from replays. Every interface of every member reads archived events through a voter's
// ReadArchive, so it detects a replay from the positions of those reads alone. It is safe for concurrent use. See journal/decisions/archive-read-ahead.md.
type readAhead struct {
	// direct serves what has not been read ahead. background has its own slots and timeout, so a replay makes no other read fail.
	direct, background *Reader
	maxBytes           int64

	mutex     sync.Mutex
	replays   []*replay
	heldBytes int64
}

// replay is a run of reads at nearby addresses. An address counts the bytes of the archive from its first object.
type replay struct {
	// readBytes were read between the addresses start and end.
	start, end, readBytes int64
	// chunks ascend. The next one follows the batch lastIndex, at about nextAddress.
	chunks      []*chunk
	lastIndex   event.Index
	nextAddress int64
	// warmedNumber is the last object whose successors' indexes have been requested.
	warmedNumber uint64
	isFilling    bool
	ctx          context.Context
	cancel       context.CancelFunc
	idleTimer    *time.Timer
}

// chunk is one ranged read.
type chunk struct {
	block
	endAddress int64
	// batches may be read once done is closed. It is nil after a failure.
	batches []event.Batch
	done    chan struct{}
}

func newReadAhead(direct *Reader, maxBytes int64) *readAhead {
	background := NewReader(direct.store, stallTimeout)
	background.indexes = direct.indexes
	return &readAhead{direct: direct, background: background, maxBytes: maxBytes}
}

// readBatches is Reader.ReadBatches. It reads no batch after limit ahead.
func (r *readAhead) readBatches(ctx context.Context, catalog Catalog, query feedplan.Query, limit event.Index) ([]event.Batch, error) {
	index, err := r.direct.findIndex(ctx, catalog, query.Start)
	if err != nil {
		return nil, err
	}
	selected := index.selectBlocks(query)
	if found := r.observeRead(catalog, selected, index.earlier.TotalBytes+selected.position, limit); found != nil {
		waitCtx, cancel := context.WithTimeout(ctx, maxChunkWait)
		defer cancel()
		if notify.Wait(waitCtx, found.done) && found.batches != nil {
			return selectBatches(found.batches, query), nil
		}
	}
	return r.direct.ReadBatches(ctx, catalog, query)
}

// observeRead returns the chunk with the first batch of selected, or nil.
func (r *readAhead) observeRead(catalog Catalog, selected block, address int64, limit event.Index) (found *chunk) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, found := r.findReplayLocked(selected.previous.Index+1, address)
	if current == nil {
		return nil
	}
	current.idleTimer.Reset(replayIdleTimeout)
	current.end, current.readBytes = max(current.end, address+selected.length), current.readBytes+selected.length
	// The reply ends with its chunk, so a read that hits one leaves no gap.
	if found == nil && selected.end.Index > current.lastIndex {
		current.lastIndex, current.nextAddress = selected.end.Index, address+selected.length
	}
	for len(current.chunks) > 0 && current.chunks[0].endAddress+chunkBytes <= address {
		r.heldBytes -= current.chunks[0].length
		current.chunks = slices.Delete(current.chunks, 0, 1)
	}
	if !current.isFilling && r.needsChunkLocked(current, limit) {
		current.isFilling = true
		go r.fillReplay(current, catalog, limit)
	}
	return found
}

// findReplayLocked starts a replay if none is near address, unless there are too many.
func (r *readAhead) findReplayLocked(index event.Index, address int64) (*replay, *chunk) {
	for _, current := range r.replays {
		for _, stored := range current.chunks {
			if stored.previous.Index < index && index <= stored.end.Index {
				return current, stored
			}
		}
	}
	for _, current := range r.replays {
		// The parallel reads of a tail arrive in any order.
		if current.end-maxReorderBytes <= address && address <= current.end+maxReorderBytes {
			return current, nil
		}
	}
	if len(r.replays) == maxReplayCount {
		sparse := slices.IndexFunc(r.replays, func(other *replay) bool { return len(other.chunks) == 0 })
		if sparse < 0 {
			return nil, nil
		}
		r.endReplayLocked(r.replays[sparse])
	}
	added := &replay{start: address, end: address}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	added.idleTimer = time.AfterFunc(replayIdleTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.endReplayLocked(added)
	})
	r.replays = append(r.replays, added)
	return added, nil
}

func (r *readAhead) endReplayLocked(ended *replay) {
	ended.idleTimer.Stop()
	ended.cancel()
	for _, stored := range ended.chunks {
		r.heldBytes -= stored.length
	}
	ended.chunks, r.replays = nil, slices.DeleteFunc(r.replays, func(other *replay) bool { return other == ended })
}

// needsChunkLocked lets the window grow with what current has read, so a short read wastes little. Replays share maxBytes equally.
func (r *readAhead) needsChunkLocked(current *replay, limit event.Index) bool {
	spanBytes, activeCount := current.end-current.start, int64(1)
	for _, other := range r.replays {
		if other != current && len(other.chunks) > 0 {
			activeCount++
		}
	}
	isSequential := spanBytes >= minReplayBytes && 2*current.readBytes >= spanBytes
	windowBytes := min(windowGrowthFactor*spanBytes, maxWindowBytes, max(r.maxBytes/activeCount-2*chunkBytes, chunkBytes))
	hasRoom := current.nextAddress < current.end+windowBytes
	return isSequential && hasRoom && current.lastIndex < limit && current.ctx.Err() == nil && r.freeChunkMemoryLocked(current)
}

// freeChunkMemoryLocked reports whether one more chunk fits maxBytes. To that end it discards the last chunks of replays that have
// more than current. A replay that has ended or paused would otherwise keep a window from the time when it had no competitor.
func (r *readAhead) freeChunkMemoryLocked(current *replay) bool {
	for r.heldBytes+chunkBytes > r.maxBytes {
		largest := slices.MaxFunc(r.replays, func(a, b *replay) int { return len(a.chunks) - len(b.chunks) })
		if len(largest.chunks) <= len(current.chunks)+1 {
			return false
		}
		last := largest.chunks[len(largest.chunks)-1]
		select {
		case <-last.done:
		default:
			return false // Its read still holds the memory.
		}
		largest.chunks, r.heldBytes = slices.Delete(largest.chunks, len(largest.chunks)-1, len(largest.chunks)), r.heldBytes-last.length
		largest.lastIndex, largest.nextAddress = last.previous.Index, last.endAddress-last.length
	}
	return true
}

// fillReplay starts reads until the window is full. After an error it stops, and the reader's own read reports that.
func (r *readAhead) fillReplay(current *replay, catalog Catalog, limit event.Index) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() { current.isFilling = false }()
	for r.needsChunkLocked(current, limit) {
		after := current.lastIndex
		query := feedplan.NewQuery(feedplan.AtIndex(after+1), chunkBytes)
		r.mutex.Unlock()
		index, err := r.background.findIndex(current.ctx, catalog, query.Start)
		var found span
		if err == nil {
			found, err = r.background.findObject(current.ctx, catalog, query.Start)
		}
		if r.mutex.Lock(); err != nil || current.ctx.Err() != nil {
			return
		} else if current.lastIndex != after || !r.needsChunkLocked(current, limit) {
			continue // The reader has passed this chunk, or another replay has taken its memory.
		}
		added := &chunk{block: index.selectBlocks(query), done: make(chan struct{})}
		added.endAddress = index.earlier.TotalBytes + added.getEndPosition()
		current.chunks, current.lastIndex, current.nextAddress = append(current.chunks, added), added.end.Index, added.endAddress
		r.heldBytes += added.length
		go func() {
			added.batches, _ = r.background.readBlock(current.ctx, found.last, added.block)
			close(added.done)
		}()
		if found.last.Number > current.warmedNumber {
			current.warmedNumber = found.last.Number
			go r.warmIndexes(current.ctx, catalog, found.last, min(1+maxWindowBytes/index.getLastBlock().getEndPosition(), catalogFanOut), limit)
		}
	}
}

// warmIndexes loads the indexes of the next objectCount objects in parallel, because no chunk can be located without its object's.
func (r *readAhead) warmIndexes(ctx context.Context, catalog Catalog, object Reference, objectCount int64, limit event.Index) {
	for ; objectCount > 0 && object.End.Index < limit; objectCount-- {
		next, err := r.background.findObject(ctx, catalog, feedplan.AtIndex(object.End.Index+1))
		if err != nil {
			return
		}
		object = next.last
		go func() { _, _ = r.background.loadIndex(ctx, next.last) }() // fillReplay repeats a failed read.
	}
}
