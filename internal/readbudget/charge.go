package readbudget

import (
	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/event"
)

// minSharedBytes is the size from which memory is charged once for all its readers. Below it, the
// lookups would make each page hold the budget's mutex for too long.
const minSharedBytes = 32 << 10

// charge is the memory that one page occupies.
type charge struct {
	privateBytes int
	blocks       []*budget.Block
}

// countBytes returns the size of the charge if no other reader holds any of its blocks.
func (c *charge) countBytes() int {
	byteCount := c.privateBytes
	for _, block := range c.blocks {
		byteCount += block.Size
	}
	return byteCount
}

// addStoredBatches identifies a batch by its address, because each read from a disk makes another copy.
func (c *charge) addStoredBatches(batches []event.Batch) {
	for _, batch := range batches {
		if len(batch) < minSharedBytes {
			c.privateBytes += len(batch)
		} else {
			c.blocks = append(c.blocks, &budget.Block{Key: &batch[0], Size: len(batch)})
		}
	}
}

// addPayloads identifies a batch by its tip, because all its copies have the same payloads.
func (c *charge) addPayloads(batches []event.Batch) {
	for _, batch := range batches {
		switch length := batch.UncompressedLength(); {
		case batch.Codec() == event.CodecNone:
		case length < minSharedBytes:
			c.privateBytes += length
		default:
			c.blocks = append(c.blocks, &budget.Block{Key: batch.Tip(), Size: length, Value: new(event.SharedPayloads)})
		}
	}
}

// getSharedPayloads may be called once the charge is reserved.
func (c *charge) getSharedPayloads() (shared map[event.Index]*event.SharedPayloads) {
	for _, block := range c.blocks {
		if tip, isPayloads := block.Key.(event.Tip); isPayloads {
			if shared == nil {
				shared = make(map[event.Index]*event.SharedPayloads)
			}
			shared[tip.Index] = block.Value.(*event.SharedPayloads)
		}
	}
	return shared
}
