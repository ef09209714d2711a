package dedup

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
)

// RequestIDSource appends the request ID at offset to buffer. It is safe for concurrent use.
type RequestIDSource func(buffer []byte, offset event.Offset) []byte

// Build writes the index of a generated log, whose appends have one event each, into an empty
// directory. The runs have the sizes that merging by tier would leave, but each is written only
// once. It uses every CPU, and 24 bytes of memory for each request ID. It calls waitForLogPosition last,
// so the log can be written meanwhile.
func Build(ctx context.Context, config Config, idCount int, source RequestIDSource, waitForLogPosition func() (event.LogPosition, error)) error {
	x, err := Open(config)
	if err != nil {
		return err
	}
	defer x.Close()
	contents := manifest{key: x.key}
	var contentsMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	var nextOffset event.Offset
	for i, entryCount := range listTierSizes(idCount, x.maxTableEntries) {
		firstOffset := nextOffset
		nextOffset += event.Offset(entryCount)
		group.Go(func() error {
			filled := newTable(entryCount)
			defer filled.memory.free()
			x.fillTable(filled, firstOffset, source)
			descriptors, err := x.flushShards(ctx, filled, uint64(1+i*shardCount))
			contentsMutex.Lock()
			defer contentsMutex.Unlock()
			contents.runs = append(contents.runs, descriptors...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if contents.logPosition, err = waitForLogPosition(); err != nil {
		return err
	}
	return x.directory.writeManifest(contents)
}

// listTierSizes splits entryCount into runs, largest first.
func listTierSizes(entryCount, tableEntries int) (sizes []int) {
	for entryCount > 0 {
		size := min(tableEntries, entryCount)
		for size*tierRunCount <= entryCount {
			size *= tierRunCount
		}
		sizes, entryCount = append(sizes, size), entryCount-size
	}
	return sizes
}

// flushShards writes the runs of a table in parallel.
func (x *Index) flushShards(ctx context.Context, filled *table, firstRunNumber uint64) ([]runDescriptor, error) {
	shards := x.listOutputShards(allHashes, filled.capacity)
	descriptors := make([]runDescriptor, len(shards))
	var group errgroup.Group
	for i := range shards {
		group.Go(func() error {
			flush := job{table: filled, entryCount: filled.capacity, bounds: filled.bounds.listBounds(), shards: shards, firstRunNumber: firstRunNumber}
			err := flush.startRun(x.directory, i)
			if err != nil {
				return err
			}
			defer flush.writer.file.Close()
			for isWritten := false; !isWritten; {
				if isWritten, err = flush.writeStep(); err != nil || ctx.Err() != nil {
					return cmp.Or(err, context.Cause(ctx))
				}
			}
			built, err := flush.writer.finish()
			if err == nil {
				descriptors[i] = built.runDescriptor
			}
			return err
		})
	}
	return descriptors, group.Wait()
}

func (x *Index) fillTable(filled *table, firstOffset event.Offset, source RequestIDSource) {
	var workers sync.WaitGroup
	var boundsMutex sync.Mutex
	workerCount := runtime.NumCPU()
	for worker := range workerCount {
		workers.Go(func() {
			bounds, requestID := boundSet{}, make([]byte, 0, event.MaxRequestIDBytes)
			for i := worker; i < filled.capacity; i += workerCount {
				offset := firstOffset + event.Offset(i)
				requestID = source(requestID[:0], offset)
				bounds.addBound(newBound(requestID))
				filled.insertConcurrently(entry{hash: x.hash(x.key, requestID), offset: offset})
			}
			boundsMutex.Lock()
			defer boundsMutex.Unlock()
			for _, current := range bounds {
				filled.bounds.addBound(current)
			}
		})
	}
	workers.Wait()
}

// insertConcurrently permits other writers, but no readers.
func (t *table) insertConcurrently(added entry) {
	slot := scaleHash(added.hash, t.slotCount)
	for !atomic.CompareAndSwapUint64(&t.memory.words[2*slot+1], 0, uint64(added.offset)+1) {
		slot = t.getNextSlot(slot)
	}
	t.memory.words[2*slot] = added.hash
}
