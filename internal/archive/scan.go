package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// scanObject reads and verifies a whole object from the store, and not from this host's cache.
func (r *Reader) scanObject(ctx context.Context, object Reference, pacing pacing, visit func([]event.Batch)) error {
	return r.scanObjectAfter(ctx, object, 0, pacing, visit)
}

// scanObjectAfter is scanObject without the blocks that end at or before batch after, which is below the object's end.
func (r *Reader) scanObjectAfter(ctx context.Context, object Reference, after event.Index, pacing pacing, visit func([]event.Batch)) error {
	key := object.GetKey()
	if err := r.runRead(key, func() error { return r.runWithTimeout(func(context.Context) error { return r.store.DropCache(key) }) }); err != nil {
		return err
	}
	index, err := r.fetchIndex(ctx, object)
	if err != nil {
		return err
	}
	blocks := index.blocks[slices.IndexFunc(index.blocks, func(current block) bool { return current.end.Index > after }):]
	// A repeated attempt makes the same request, because a store may verify only the requests that cover a whole chunk.
	visitedCount := 0
	return r.runRead(key, func() error {
		download := startTransfer(ctx, index.computeRequiredRate(), pacing)
		defer download.finish()
		body, err := r.store.OpenRange(download.ctx, key, object.IndexBytes+blocks[0].position, index.getLastBlock().getEndPosition()-blocks[0].position)
		if err != nil {
			return err
		}
		defer body.Close()
		source := download.wrapReader(body)
		for i, current := range blocks {
			contents := make([]byte, current.length)
			if _, err := io.ReadFull(source, contents); err != nil {
				return err
			}
			batches, err := current.parseBatches(contents)
			if err != nil {
				return newDamageError(key, err)
			}
			if i == visitedCount {
				visit(batches)
				visitedCount++
			}
		}
		return nil
	})
}

// appendIntactBatches extends batches, which start the damaged object found.last, with as many of its
// next batches as are intact. It needs no index.
func (r *Reader) appendIntactBatches(ctx context.Context, found span, batches []event.Batch) []event.Batch {
	download := startTransfer(ctx, 0, pacing{})
	defer download.finish()
	body, err := r.store.OpenRange(download.ctx, found.last.GetKey(), found.last.IndexBytes+int64(feedplan.CountBytes(batches)), maxObjectBytes+event.MaxBatchBytes)
	if err != nil {
		return batches
	}
	defer body.Close()
	source := download.wrapReader(body)
	for logPosition := found.getLogPositionAfter(batches); logPosition.Index < found.last.End.Index; logPosition = found.getLogPositionAfter(batches) {
		batch, err := readBatch(source)
		if err != nil || !batch.Follows(logPosition) {
			break
		}
		batches = append(batches, batch)
	}
	return batches
}

func readBatch(source io.Reader) (event.Batch, error) {
	contents, err := readBatchBytes(source)
	if err != nil {
		return nil, err
	}
	return event.ParseBatch(contents)
}

// readBatchBytes returns the next batch, of which it verifies only the header.
func readBatchBytes(source io.Reader) ([]byte, error) {
	header := make([]byte, event.BatchHeaderBytes)
	if _, err := io.ReadFull(source, header); err != nil {
		return nil, err
	}
	length, err := event.ParseBatchLength(header)
	if err != nil {
		return nil, err
	}
	contents := append(header, make([]byte, length-len(header))...)
	if _, err := io.ReadFull(source, contents[len(header):]); err != nil {
		return nil, err
	}
	return contents, nil
}

// objectCheck returns ErrDamaged for an object that fails it, and other errors for an outage.
type objectCheck = func(context.Context, Reference) error

// verifyObject checks the index and every byte of the batches after index after, at a rate that leaves the link to the log.
func (a *Archiver) verifyObject(ctx context.Context, object Reference, after event.Index) error {
	return runUntilDone(ctx, func() error {
		return a.reader.scanObjectAfter(ctx, object, after, pacing{a.config.Scheduler, background.ClassArchiveCheck}, func([]event.Batch) {})
	})
}

// probeObject checks only that the store has the object's index and its last byte.
func (r *Reader) probeObject(ctx context.Context, object Reference) error {
	index, err := r.fetchIndex(ctx, object)
	if err == nil {
		_, err = r.readRange(ctx, object.GetKey(), object.IndexBytes+index.getLastBlock().getEndPosition()-1, 1)
	}
	return err
}

// ScannedObject is one result of ScanObjects.
type ScannedObject struct {
	Reference
	// Batches is all of the object's, or with Damage the intact ones, in ascending order.
	Batches []event.Batch
	// Damage is also set for an intact object whose predecessor is not the previous result.
	Damage error
}

// ScanObjects passes every object of catalog that it can find to consume, in order. Then it passes the
// newer objects, which are Histories.DamagedObjects. Damage is part of the results, and not an error.
func (r *Reader) ScanObjects(ctx context.Context, catalog Catalog, consume func(ScannedObject) error, newer ...Reference) error {
	return r.ScanObjectsAfter(ctx, catalog, Reference{}, consume, newer...)
}

// ScanObjectsAfter is ScanObjects without the objects through skipped, which is one of catalog or has Number 0.
func (r *Reader) ScanObjectsAfter(ctx context.Context, catalog Catalog, skipped Reference, consume func(ScannedObject) error, newer ...Reference) error {
	if skipped.Number == 0 {
		skipped = Reference{End: catalog.GetStart()}
	}
	group, ctx := errgroup.WithContext(ctx)
	downloads := make(chan chan ScannedObject, scanAheadCount-1)
	startDownload := func(object ScannedObject) error {
		download := make(chan ScannedObject, 1)
		select {
		case downloads <- download:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error { return r.downloadObject(ctx, object, download) })
		return nil
	}
	// A failed search does not end the group, so the objects before it are consumed.
	var searchError error
	group.Go(func() error {
		defer close(downloads)
		finder := objectFinder{Reader: r, catalog: catalog, listed: map[event.ClusterID][]Reference{}}
		for last := (ScannedObject{Reference: skipped}); last.Reference != catalog.GetLast() && searchError == nil; {
			if last, searchError = finder.findNextObject(ctx, last.Reference); searchError == nil {
				searchError = startDownload(last)
			}
		}
		for i := len(newer) - 1; i >= 0 && searchError == nil; i-- {
			searchError = startDownload(ScannedObject{Reference: newer[i]})
		}
		return nil
	})
	group.Go(func() error {
		for download := range downloads {
			select {
			case object := <-download:
				if err := consume(object); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return searchError
}

// ScanListedObjects passes to consume the intact batches of the objects of listing that are not in skippedKeys, whatever their history.
// The calls do not overlap, and have no particular order. It returns the keys of the objects to which the store denies access.
func (r *Reader) ScanListedObjects(ctx context.Context, listing Listing, skippedKeys map[string]bool, consume func(event.Batch)) (deniedKeys []string, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanAheadCount)
	var mutex sync.Mutex
	for _, object := range listing.objects {
		if skippedKeys[object.GetKey()] {
			continue
		}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			// readRange would take the denial for an outage, and return it for other objects too.
			if _, err := r.readWithTimeout(object.GetKey(), 0, 1); objectstore.IsAccessDenied(err) {
				mutex.Lock()
				defer mutex.Unlock()
				deniedKeys = append(deniedKeys, object.GetKey())
				return nil
			}
			// Without its index, the object is salvaged by its key.
			if catalog, err := retryRead(ctx, func() (Catalog, error) { return r.LoadCatalog(ctx, object) }); err == nil {
				object = catalog.GetLast()
			} else if !errors.Is(err, ErrDamaged) {
				return err
			}
			download := make(chan ScannedObject, 1)
			if err := r.downloadObject(ctx, ScannedObject{Reference: object}, download); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, batch := range (<-download).Batches {
				consume(batch)
			}
			return nil
		})
	}
	err := group.Wait()
	return deniedKeys, err
}

// downloadObject sends object with its batches to result.
func (r *Reader) downloadObject(ctx context.Context, object ScannedObject, result chan<- ScannedObject) error {
	batches, err := retryRead(ctx, func() (batches []event.Batch, err error) {
		if object.IndexBytes == 0 {
			return nil, newDamageError(object.GetKey(), errors.New("its index is unreadable"))
		}
		err = r.scanObject(ctx, object.Reference, pacing{}, func(read []event.Batch) { batches = append(batches, read...) })
		return batches, err
	})
	if errors.Is(err, ErrDamaged) {
		object.Damage = cmp.Or(object.Damage, err)
		batches, err = retryRead(ctx, func() ([]event.Batch, error) { return r.salvageObject(ctx, object.Reference, batches) })
	}
	if err == nil {
		object.Batches = batches
		result <- object
	}
	return err
}

// retryRead also repeats a read that found damage, once, because damage in transit looks the same.
func retryRead[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		result, err := read()
		if err == nil || errors.Is(err, objectstore.ErrOffline) || attempt == scanAttemptCount || attempt > 1 && errors.Is(err, ErrDamaged) || !notify.Sleep(ctx, scanBackoff.GetNthDelay(attempt-1)) {
			return result, err
		}
	}
}
