package dedup

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/event"
)

// RequestIDSource appends the request ID at offset to buffer. It is safe for concurrent use.
type RequestIDSource func(buffer []byte, offset event.Offset) []byte

// Build writes the index of a generated log, whose appends have one event each, into an empty
// directory. The runs have the sizes that merging by tier would leave, but each is written only
// once. It uses every CPU, and 24 bytes of memory for each request ID. It calls waitForTip last,
// so the log can be written meanwhile.
func Build(ctx context.Context, config Config, idCount int, source RequestIDSource, waitForTip func() (event.Tip, error)) error {
	x, err := Open(config)
	if err != nil {
		return err
	}
	defer x.Close()
	entryCounts := listTierSizes(idCount, x.maxTableEntries)
	contents := manifest{key: x.key, runs: make([]runDescriptor, len(entryCounts))}
	group, ctx := errgroup.WithContext(ctx)
	var nextOffset event.Offset
	for i, entryCount := range entryCounts {
		firstOffset := nextOffset
		nextOffset += event.Offset(entryCount)
		contents.runs[i] = runDescriptor{number: uint64(i + 1), salt: rand.Uint64(), entryCount: entryCount}
		group.Go(func() error { return x.buildRun(ctx, &contents.runs[i], firstOffset, source) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if contents.tip, err = waitForTip(); err != nil {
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

// buildRun completes descriptor.
func (x *Index) buildRun(ctx context.Context, descriptor *runDescriptor, firstOffset event.Offset, source RequestIDSource) error {
	filled := newTable(descriptor.entryCount)
	defer filled.memory.free()
	x.fillTable(filled, firstOffset, source)
	writer, err := x.directory.createRun(*descriptor, filled.bounds.listBounds())
	if err != nil {
		return err
	}
	defer writer.file.Close()
	flush := job{cursors: []cursor{{source: &tableSource{table: filled}}}, writer: writer}
	for isComplete := false; !isComplete; {
		if isComplete, err = flush.writeStep(); err != nil {
			return err
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	built, err := writer.finish()
	if err == nil {
		*descriptor = built.runDescriptor
		built.release()
	}
	return err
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
