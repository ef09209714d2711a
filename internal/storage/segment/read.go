package segment

import (
	"errors"
	"fmt"
	"io"

	"github.com/quorlog/quorlog/internal/base/event"
)

// query selects a first batch, and its successors up to an index and a total size.
type query struct {
	isReached target
	through   event.Index
	maxBytes  int
	// buffer may be nil.
	buffer []byte
	// includesDamaged also returns the batches that pass their checksums in a range that is listed as damaged.
	includesDamaged bool
}

// Read returns verified consecutive batches that start at from and end at or before through.
// It returns at least one, and more only within maxBytes; it may stop early. The batches share
// one new buffer. Its errors include ErrNotStored and ErrDamaged.
func (c *catalog) Read(from, through event.Index, maxBytes int) ([]event.Batch, error) {
	if through < from {
		return nil, fmt.Errorf("%w: through %d is below from %d", ErrNotStored, through, from)
	}
	return c.ReadAt(newIndexTarget(from), through, maxBytes)
}

// ReadAt is Read from the log's first batch whose log position satisfies isReached, even if it is after
// through. It returns ErrNotStored unless the stored batches prove which batch that is.
func (c *catalog) ReadAt(isReached func(event.LogPosition) bool, through event.Index, maxBytes int) ([]event.Batch, error) {
	return c.ReadInto(nil, isReached, through, maxBytes)
}

// ReadInto is ReadAt whose batches may alias buffer, which is nil or from vfs.NewAlignedBuffer.
func (c *catalog) ReadInto(buffer []byte, isReached func(event.LogPosition) bool, through event.Index, maxBytes int) ([]event.Batch, error) {
	_, batches, err := c.runQuery(query{isReached: isReached, through: through, maxBytes: min(max(maxBytes, 0), maxReadBytes), buffer: buffer})
	return batches, err
}

func (c *catalog) readRecordAt(index event.Index) (record, error) {
	first, _, err := c.runQuery(query{isReached: newIndexTarget(index)})
	return first, err
}

func (c *catalog) runQuery(request query) (first record, batches []event.Batch, err error) {
	for {
		segment, reader, err := c.openView(request.isReached)
		if err != nil {
			return record{}, nil, err
		}
		// A follower's reader asks for each part of a hole, and the index alone proves the miss.
		if c.isCache() && !request.isReached(segment.index.end.logPosition) {
			reader.close()
			return record{}, nil, ErrNotStored
		}
		first, batches, gap, err := querySegment(reader, &segment, request)
		reader.close()
		if err != nil {
			return record{}, nil, err
		}
		damage, isCurrent := c.recordDamage(segment.generation, gap)
		if !isCurrent {
			continue
		}
		// A listed batch can pass its own checksums and still be off the checksum chain.
		for _, damaged := range damage {
			if !request.includesDamaged && len(batches) > 0 && damaged.Last >= first.batch.Index() && damaged.First <= batches[len(batches)-1].Index() {
				batches, gap = batches[:max(damaged.First, first.batch.Index())-first.batch.Index()], damaged
			}
		}
		switch {
		case len(batches) > 0:
			return first, batches, nil
		case c.isCache():
			return record{}, nil, ErrNotStored
		}
		return record{}, nil, fmt.Errorf("%w: %v in %s", ErrDamaged, gap, c.getSegmentPath(segment.descriptor))
	}
}

// querySegment returns the batches, their first record and any gap directly before it; or only
// the gap that holds the target. Undamaged data takes one read.
func querySegment(reader *fileReader, segment *view, request query) (first record, batches []event.Batch, gap Range, err error) {
	start, afterFirst := segment.index.findBounds(request.isReached)
	_, afterLast := segment.index.findBounds(newIndexTarget(request.through))
	readEnd := max(afterFirst.position, min(afterFirst.position+int64(request.maxBytes), afterLast.position))
	reader.spareBuffer = request.buffer
	records := scanner{reader: reader, position: start.position, limit: segment.index.end.position}
	if err := records.fillWindow(minRecordBytes, readEnd-start.position); err != nil {
		return record{}, nil, Range{}, err
	}
	for logPosition := start.logPosition; !request.isReached(logPosition); logPosition = first.batch.LogPosition() {
		first, err = records.readRecord()
		if err != nil && !errors.Is(err, io.EOF) {
			return record{}, nil, Range{}, err
		}
		if err != nil || first.batch.Index() <= logPosition.Index || first.batch.Index() > segment.end.Index {
			return record{}, nil, findGap(logPosition, segment.end), nil
		}
		if gap = findGap(logPosition, first.previous); request.isReached(first.previous) {
			return record{}, nil, gap, nil
		}
	}
	batches = []event.Batch{first.batch}
	for logPosition, totalBytes := first.batch.LogPosition(), len(first.batch); logPosition.Index < request.through; {
		next, isValid := records.takeBufferedRecord()
		if totalBytes += len(next.batch); !isValid || totalBytes > request.maxBytes || !next.batch.Follows(logPosition) {
			break
		}
		batches, logPosition = append(batches, next.batch), next.batch.LogPosition()
	}
	return first, batches, gap, nil
}
