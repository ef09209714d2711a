package event

import (
	"fmt"
	"iter"

	"github.com/quorlog/quorlog/internal/wire"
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

// IterateRecords is Batch.Records for consecutive batches. Other goroutines decompress the later
// ones while it yields the earlier ones; LimitUncompressedBytes bounds the memory for that.
func IterateRecords(batches []Batch, from, end Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		pipeline := startDecodePipeline(batches, from, end)
		defer pipeline.stopDecoders()
		for i := range pipeline.tasks {
			current, err := pipeline.awaitBatch(i)
			if err != nil {
				yield(Record{}, err)
				return
			}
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
