package event

import (
	"cmp"
	"fmt"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/wire"
)

const (
	// bytesPerDecoder is the uncompressed size that justifies one more goroutine.
	bytesPerDecoder = 128 << 10
	maxDecoderCount = 4
)

// Records iterates over the events with offsets in [from, end). Their byte slices alias the
// batch, or memory that the call allocates and never reuses. An error ends the iteration.
func (b Batch) Records(from, end Offset) iter.Seq2[Record, error] {
	return IterateRecords([]Batch{b}, from, end)
}

// AppendRecords appends what Records yields to records.
func (b Batch) AppendRecords(records []Record, from, end Offset) ([]Record, error) {
	for record, err := range b.Records(from, end) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// IterateRecords is Batch.Records for consecutive batches. It first decompresses all of them, in
// parallel; LimitUncompressedBytes bounds the memory for that.
func IterateRecords(batches []Batch, from, end Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		selected, decodedBytes := selectBatches(batches, from, end)
		if err := decodeBlocks(selected, min(1+decodedBytes/bytesPerDecoder, maxDecoderCount)); err != nil {
			yield(Record{}, err)
			return
		}
		for _, current := range selected {
			if !current.yieldRecords(from, end, yield) {
				return
			}
		}
	}
}

// LimitUncompressedBytes returns the shortest prefix of batches whose uncompressed length reaches
// maxBytes, or all of them. A bound on stored bytes is not enough: a megabyte of batches can hold
// gigabytes of repetitive events.
func LimitUncompressedBytes(batches []Batch, maxBytes int) []Batch {
	for i, batch := range batches {
		if maxBytes -= batch.UncompressedLength(); maxBytes <= 0 {
			return batches[:i+1]
		}
	}
	return batches
}

// decodedBatch is a batch with its uncompressed payloads.
type decodedBatch struct {
	Batch
	payloads []byte
}

// selectBatches returns the batches with events in [from, end). The compressed ones get
// decodedBytes of memory in all, for decodeBlocks to fill.
func selectBatches(batches []Batch, from, end Offset) (selected []decodedBatch, decodedBytes int) {
	selected = make([]decodedBatch, 0, len(batches))
	for _, batch := range batches {
		if max(from, batch.FirstOffset()) < min(end, batch.EndOffset()) {
			selected = append(selected, decodedBatch{Batch: batch, payloads: batch.getPayloadBlock()})
			if batch.Codec() != CodecNone {
				decodedBytes += batch.getPayloadBytes() + decodeSlackBytes
			}
		}
	}
	memory := make([]byte, decodedBytes)
	for i, current := range selected {
		if length := current.getPayloadBytes(); current.Codec() != CodecNone {
			selected[i].payloads, memory = memory[:length:length+decodeSlackBytes], memory[length+decodeSlackBytes:]
		}
	}
	return selected, decodedBytes
}

// decodeBlocks uses up to decoderCount goroutines, including the caller.
func decodeBlocks(batches []decodedBatch, decoderCount int) error {
	var takenCount atomic.Int64
	decodeRemaining := func() error {
		for i := takenCount.Add(1) - 1; i < int64(len(batches)); i = takenCount.Add(1) - 1 {
			if current := batches[i]; current.Codec() != CodecNone {
				if err := current.Codec().decodeBlock(current.payloads, current.getPayloadBlock()); err != nil {
					return fmt.Errorf("%w: the %s block of batch %d: %w", ErrCorruptBatch, current.Codec(), current.Index(), err)
				}
			}
		}
		return nil
	}
	if decoderCount == 1 {
		return decodeRemaining()
	}
	var others errgroup.Group
	for range min(decoderCount, len(batches), runtime.GOMAXPROCS(0)) - 1 {
		others.Go(decodeRemaining)
	}
	return cmp.Or(decodeRemaining(), others.Wait())
}

// yieldRecords returns false if the iteration has ended.
func (b decodedBatch) yieldRecords(from, end Offset, yield func(Record, error) bool) bool {
	next, end := max(from, b.FirstOffset()), min(end, b.EndOffset())
	payloads := wire.NewDecoder(b.payloads)
	for entry := range b.Directory() {
		if next >= end {
			break
		}
		events := wire.NewDecoder(payloads.ReadRaw(entry.payloadLength))
		entryEnd := min(end, entry.Offset+Offset(entry.EventCount))
		if entryEnd <= next {
			continue
		}
		requestID := string(entry.RequestID)
		for offset := entry.Offset; offset < entryEnd; offset++ {
			decoded := decodeEvent(events)
			if err := events.Err(); err != nil {
				yield(Record{}, fmt.Errorf("%w: event at offset %d: %w", ErrCorruptBatch, offset, err))
				return false
			}
			if offset != next {
				continue
			}
			if !yield(Record{Event: decoded, Offset: offset, RequestID: requestID, Timestamp: b.Timestamp()}, nil) {
				return false
			}
			next++
		}
	}
	if next < end {
		yield(Record{}, fmt.Errorf("%w: the directory of batch %d lacks offset %d", ErrCorruptBatch, b.Index(), next))
	}
	return next >= end
}
