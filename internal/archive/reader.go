package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Reader reads verified batches from an archive. It is safe for concurrent use.
type Reader struct {
	*rangeReader
	indexes *lru.Cache[Reference, *objectIndex]
	// blocks serves a producer that repeats old appends, which are neighbors in the log.
	blocks *lru.Cache[block, []event.Batch]
}

// NewReader returns a Reader that waits up to timeout for each reply of store.
func NewReader(store objectstore.Store, timeout time.Duration) *Reader {
	r := &Reader{rangeReader: newRangeReader(store, timeout)}
	// New fails only for a size below 1.
	r.indexes, _ = lru.New[Reference, *objectIndex](cachedIndexCount)
	r.blocks, _ = lru.New[block, []event.Batch](cachedBlockCount)
	return r
}

// ReadBatches returns a non-empty prefix of what query selects, with one ranged read once the
// indexes are cached.
func (r *Reader) ReadBatches(ctx context.Context, catalog Catalog, query feedplan.Query) ([]event.Batch, error) {
	found, err := r.findObject(ctx, catalog, query.Start)
	if err != nil {
		return nil, err
	}
	index, err := r.loadIndex(ctx, found.last)
	if err != nil {
		return nil, err
	}
	batches, err := r.readBlock(ctx, found.last, index.selectBlocks(query))
	if err != nil {
		return nil, err
	}
	return selectBatches(batches, query), nil
}

// selectBatches takes batches that include the start of query.
func selectBatches(batches []event.Batch, query feedplan.Query) []event.Batch {
	first := slices.IndexFunc(batches, func(batch event.Batch) bool { return query.Start.IsReachedBy(batch.LogPosition()) })
	return slices.Clone(query.TrimBatches(batches[first:]))
}

// selectBlocks joins the blocks that query needs. Its start is in the object.
func (x *objectIndex) selectBlocks(query feedplan.Query) block {
	first := sort.Search(len(x.blocks), func(i int) bool { return query.Start.IsReachedBy(x.blocks[i].end) })
	joined := x.blocks[first]
	for _, next := range x.blocks[first+1:] {
		if joined.length >= int64(query.MaxBytes) || joined.end.Index >= query.Through || joined.end.EndOffset >= query.EndOffset {
			break
		}
		joined.end, joined.length = next.end, joined.length+next.length
	}
	return joined
}

func (r *Reader) readBlock(ctx context.Context, object Reference, selected block) ([]event.Batch, error) {
	if batches, isCached := r.blocks.Get(selected); isCached {
		return batches, nil
	}
	contents, err := r.readRange(ctx, object.GetKey(), object.IndexBytes+selected.position, selected.length)
	if err != nil {
		return nil, err
	}
	batches, err := selected.parseBatches(contents)
	if err != nil {
		return nil, newDamageError(object.GetKey(), err)
	}
	if selected.length <= maxCachedBlockBytes {
		r.blocks.Add(selected, batches)
	}
	return batches, nil
}

// findObject returns the span of the one object that holds position, without reading that object.
// With ErrDamaged it returns the objects among which that one is, of which the last has a damaged index.
func (r *Reader) findObject(ctx context.Context, catalog Catalog, position feedplan.Position) (span, error) {
	found, exists := catalog.findSpan(position)
	if !exists {
		return span{}, fmt.Errorf("this voter knows no archive object with %s", position)
	}
	for found.countObjects() > 1 {
		index, err := r.loadIndex(ctx, found.last)
		// Later objects repeat most references of a damaged one, which thus hides no other.
		for damaged, count := found.last, 1; errors.Is(err, ErrDamaged) && count < catalogFanOut; count++ {
			next, nextError := r.findObject(ctx, catalog, feedplan.AtIndex(damaged.End.Index+1))
			if nextError != nil {
				break
			}
			damaged = next.last
			index, err = r.loadIndex(ctx, damaged)
		}
		if err != nil {
			return found, err
		}
		narrowed, exists := index.earlier.findSpan(position)
		if !exists {
			narrowed = span{previous: index.earlier.GetLast(), last: found.last}
		}
		if narrowed.countObjects() >= found.countObjects() {
			return found, newDamageError(found.last.GetKey(), fmt.Errorf("no intact object refers to the one with %s", position))
		}
		found = narrowed
	}
	return found, nil
}

func (r *Reader) loadIndex(ctx context.Context, object Reference) (*objectIndex, error) {
	if index, isCached := r.indexes.Get(object); isCached {
		return index, nil
	}
	index, err := r.fetchIndex(ctx, object)
	if err == nil {
		r.indexes.Add(object, index)
	}
	return index, err
}

// fetchIndex uses no cache, so it proves that the store has the object now.
func (r *Reader) fetchIndex(ctx context.Context, object Reference) (*objectIndex, error) {
	encoded, err := r.readRange(ctx, object.GetKey(), 0, object.IndexBytes)
	if err != nil {
		return nil, err
	}
	if xxh3.Hash(encoded) != object.IndexHash {
		return nil, newDamageError(object.GetKey(), vfs.ErrCorrupt)
	}
	// These are the bytes that were uploaded, so an error is no damage, and must not start a repair.
	index, err := decodeObjectIndex(encoded)
	if err != nil {
		return nil, fmt.Errorf("read archive object %s: %w", object.GetKey(), err)
	}
	return index, nil
}

// NewRestoreReader is NewReader for a caller that would discard the events of a damaged object, where a voter writes it again.
// It retries the server errors for an object, and the absence of a listed one, for restoreServerErrorTimeout before it reports damage.
func NewRestoreReader(store objectstore.Store, timeout time.Duration) *Reader {
	reader := NewReader(store, timeout)
	reader.serverErrorTimeout = restoreServerErrorTimeout
	return reader
}

// OpenCommandReader returns a NewRestoreReader for a command, which outlasts a store's throttling.
func OpenCommandReader(config objectstore.Config) (*Reader, error) {
	config.RetriesThrottling = true
	store, err := objectstore.Open(config)
	return NewRestoreReader(store, commandReadTimeout), err
}
