package event

import (
	"fmt"
	"iter"

	"github.com/quorlog/quorlog/internal/base/wire"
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
	return DecodeRecords(Scan{Batches: batches, From: from, End: end}.IterateViews())
}

// Scan selects the events of Batches, which ascend, that have offsets in [From, End) and match Filter.
type Scan struct {
	Batches   []Batch
	From, End Offset
	Filter    Filter
	// Decodings may name batches that are decoded only if no other reader has done that.
	Decodings map[Index]*SharedDecoding
}

// IterateViews is IterateRecords that yields the same RecordView with new content each time.
func (s Scan) IterateViews() iter.Seq2[*RecordView, error] {
	return func(yield func(*RecordView, error) bool) {
		pipeline, matcher, view := startDecodePipeline(&s), newMatcher(s.Filter), new(RecordView)
		defer pipeline.stopDecoders()
		for i := range pipeline.tasks {
			current, err := pipeline.awaitBatch(i)
			if err != nil {
				yield(nil, err)
				return
			}
			if !matcher.yieldMatches(current, view, s.From, s.End, yield) {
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
	// summaries is nil, or has one element for each event.
	summaries []eventSummary
}

// yieldViews returns false if the iteration has ended.
func (b decodedBatch) yieldViews(view *RecordView, from, end Offset, yield func(*RecordView, error) bool) bool {
	next, end := max(from, b.FirstOffset()), min(end, b.EndOffset())
	payloads := wire.NewDecoder(b.payloads)
	writers := writerReader{runs: *wire.NewDecoder(payloads.ReadRaw(b.getExtension().payloadLength))}
	for entry := range b.Directory() {
		if next >= end {
			break
		}
		payload := entry.readPayload(payloads)
		writer, err := writers.readWriter()
		if err != nil {
			yield(nil, fmt.Errorf("%w: writer at offset %d: %w", ErrCorruptBatch, entry.Offset, err))
			return false
		}
		entryEnd := min(end, entry.Offset+Offset(entry.EventCount))
		if entryEnd <= next {
			continue
		}
		view.RequestID, view.Timestamp, view.Writer = aliasString(entry.RequestID), b.Timestamp(), writer
		events := payloadReader{events: *wire.NewDecoder(payload), eventCount: entry.EventCount}
		for offset := entry.Offset; offset < entryEnd; offset++ {
			if err := events.readEvent(view); err != nil {
				yield(nil, fmt.Errorf("%w: event at offset %d: %w", ErrCorruptBatch, offset, err))
				return false
			}
			if offset != next {
				continue
			}
			view.AppendPosition = newAppendPosition(offset-entry.Offset, entry.EventCount)
			if view.Offset = offset; !yield(view, nil) {
				return false
			}
			next++
		}
	}
	if next < end {
		yield(nil, fmt.Errorf("%w: the directory of batch %d lacks offset %d", ErrCorruptBatch, b.Index(), next))
	}
	return next >= end
}
