package event

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// SharedDecoding lets the readers of one batch use one decompressed copy, which none may modify, and one
// summary of its events. It does not refer to the batch, so it serves any copy. The zero value is ready to use.
type SharedDecoding struct {
	// isClaimed is set once a reader has started to decode the batch, and isDone once one has finished.
	isClaimed, isDone           atomic.Bool
	payloadsOnce, summariesOnce sync.Once
	payloads                    []byte
	err                         error
	summaries                   []eventSummary
}

// CountDecodingBytes returns the most memory that a SharedDecoding of the batch refers to.
func (b Batch) CountDecodingBytes() (byteCount int) {
	if b.Codec() != CodecNone {
		byteCount = b.getPayloadBytes() + decodeSlackBytes
	}
	if b.EventCount() <= maxSummarizedEvents {
		byteCount += b.EventCount() * int(unsafe.Sizeof(eventSummary{}))
	}
	return byteCount
}

// decodeBatch decodes batch for the caller alone, and without summaries, if s is nil.
func (s *SharedDecoding) decodeBatch(batch Batch, needsSummaries bool) (decoded decodedBatch, err error) {
	decoded.Batch = batch
	if s == nil || batch.Codec() == CodecNone {
		decoded.payloads, err = batch.decodePayloads()
	} else {
		s.payloadsOnce.Do(func() { s.payloads, s.err = batch.decodePayloads() })
		decoded.payloads, err = s.payloads, s.err
	}
	if s == nil || err != nil {
		return decoded, err
	}
	if needsSummaries {
		s.summariesOnce.Do(func() { s.summaries = decoded.summarizeEvents() })
		decoded.summaries = s.summaries
	}
	// An unconditional store would move the cache line between the cores of all readers.
	if !s.isDone.Load() {
		s.isDone.Store(true)
	}
	return decoded, nil
}
