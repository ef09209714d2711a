package readbudget

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// charge is the memory that one page occupies.
type charge struct {
	privateBytes int
	blocks       []budget.Block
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
			c.blocks = append(c.blocks, budget.Block{Key: budget.BlockKey{Address: &batch[0]}, Size: len(batch)})
		}
	}
}

// addDecodings identifies a batch by its index and chained checksum, because all its copies have the same decoding.
func (c *charge) addDecodings(page *service.Page) {
	if page.KeyEvents != nil {
		c.privateBytes += cap(page.KeyEvents.Encoded)
		return
	}
	retention, minBytes := budget.RetentionReplay, minSharedDecodingBytes
	if page.From+maxLiveLagEvents >= page.EndOffset {
		retention, minBytes = budget.RetentionLive, minLiveDecodingBytes
	}
	c.blocks = slices.Grow(c.blocks, len(page.Batches))
	for _, batch := range page.Batches {
		if size := batch.CountDecodingBytes(); size < minBytes {
			c.privateBytes += size
		} else {
			key := budget.BlockKey{ID: [2]uint64{uint64(batch.Index()), uint64(batch.Checksum())}}
			c.blocks = append(c.blocks, budget.Block{Key: key, Size: size + blockOverheadBytes, NewValue: newDecoding, Retention: retention})
		}
	}
}

func newDecoding() any { return new(event.SharedDecoding) }

// getDecodings may be called once the charge is reserved.
func (c *charge) getDecodings() (decodings map[event.Index]*event.SharedDecoding) {
	for _, block := range c.blocks {
		if decoding, isDecoding := block.Value.(*event.SharedDecoding); isDecoding {
			if decodings == nil {
				decodings = make(map[event.Index]*event.SharedDecoding, len(c.blocks))
			}
			decodings[event.Index(block.Key.ID[0])] = decoding
		}
	}
	return decodings
}
