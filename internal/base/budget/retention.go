package budget

import (
	"container/list"
	"time"
)

// Retention keeps a Block findable after its last holder has released it: for up to twice the EvictionAge
// from its first use, and only in memory that no reservation needs.
type Retention uint8

// The retentions. The one with more bytes loses its oldest block, so replays cannot displace what live readers share.
const (
	RetentionNone Retention = iota
	RetentionLive
	RetentionReplay
	retentionCount
)

// retainedBlocks holds the *heldBlock values of one Retention, by ascending retainTime.
type retainedBlocks struct {
	blocks    list.List
	byteCount int
}

// CountRetainedBytes returns the size of the retained blocks, which reservations may also hold.
func (b *Budget) CountRetainedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.retained[RetentionLive].byteCount + b.retained[RetentionReplay].byteCount
}

func (b *Budget) retainBlock(block *heldBlock) {
	queue := &b.retained[block.Retention]
	queue.blocks.PushBack(block)
	queue.byteCount, block.retainTime = queue.byteCount+block.Size, time.Now()
	b.scheduleExpiry()
}

func (b *Budget) dropOldestBlock(queue *retainedBlocks) {
	block := queue.blocks.Remove(queue.blocks.Front()).(*heldBlock)
	queue.byteCount, block.Retention = queue.byteCount-block.Size, RetentionNone
	b.forgetBlockIfUnused(block)
}

func (b *Budget) forgetBlockIfUnused(block *heldBlock) {
	if block.holderCount == 0 && block.Retention == RetentionNone {
		delete(b.blocks, block.Key)
	}
}

func (b *Budget) trimRetainedBlocks() {
	live, replay := &b.retained[RetentionLive], &b.retained[RetentionReplay]
	for maxBytes := max(min(b.Limit/retainedShareDivisor, b.Limit-b.getUsedTotal()), 0); live.byteCount+replay.byteCount > maxBytes; {
		if live.byteCount > replay.byteCount {
			b.dropOldestBlock(live)
		} else {
			b.dropOldestBlock(replay)
		}
	}
}

func (b *Budget) scheduleExpiry() {
	if !b.isExpiryScheduled {
		b.isExpiryScheduled = true
		time.AfterFunc(b.EvictionAge, b.expireRetainedBlocks)
	}
}

func (b *Budget) expireRetainedBlocks() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isExpiryScheduled = false
	for i := range b.retained {
		queue := &b.retained[i]
		for queue.blocks.Len() > 0 && time.Since(queue.blocks.Front().Value.(*heldBlock).retainTime) >= b.EvictionAge {
			b.dropOldestBlock(queue)
		}
		if queue.blocks.Len() > 0 {
			b.scheduleExpiry()
		}
	}
	if len(b.blocks) == 0 {
		b.blocks = nil // A map keeps the memory of its largest size.
	}
}
