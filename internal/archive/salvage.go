package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// objectFinder enumerates the objects of catalog, including those to which only lost objects refer.
type objectFinder struct {
	*Reader
	catalog Catalog
	// listed caches the results of listObjects.
	listed map[event.ClusterID][]Reference
	// found and searchError are the result of the latest findObject. With damage, it holds for the whole span.
	found       span
	searchError error
}

// findNextObject returns, without batches, the first object that it can find with a batch after last.
func (f *objectFinder) findNextObject(ctx context.Context, last Reference) (ScannedObject, error) {
	if last.End.Index >= f.found.last.End.Index {
		f.found, f.searchError = retryRead(ctx, func() (span, error) { return f.findObject(ctx, f.catalog, feedplan.AtIndex(last.End.Index+1)) })
	}
	return f.findObjectInSpan(ctx, last, f.found, f.searchError)
}

// findObjectInSpan is findNextObject after a search that ended with found and damage.
func (f *objectFinder) findObjectInSpan(ctx context.Context, last Reference, found span, damage error) (ScannedObject, error) {
	if !errors.Is(damage, ErrDamaged) {
		return ScannedObject{Reference: found.last}, damage
	}
	objects, err := retryRead(ctx, func() ([]Reference, error) { return f.listObjects(ctx, found.last.ClusterID) })
	if err != nil {
		return ScannedObject{}, err
	}
	for _, object := range objects {
		if object.End.Index <= last.End.Index || object.End.Index >= found.last.End.Index {
			continue
		}
		catalog, err := retryRead(ctx, func() (Catalog, error) { return f.LoadCatalog(ctx, object) })
		switch {
		case errors.Is(err, ErrDamaged):
			return ScannedObject{Reference: object, Damage: err}, nil
		case err != nil:
			return ScannedObject{}, err
		case catalog.getBefore(len(catalog.references)-1) == last:
			damage = nil
		default:
			// The first objects of a restored cluster refer to those of its source, which have other keys.
			earlier, err := retryRead(ctx, func() (span, error) { return f.findObject(ctx, catalog, feedplan.AtIndex(last.End.Index+1)) })
			if earlier.last.ClusterID != object.ClusterID || err != nil && !errors.Is(err, ErrDamaged) {
				return f.findObjectInSpan(ctx, last, earlier, err)
			}
		}
		return ScannedObject{Reference: catalog.GetLast(), Damage: damage}, nil
	}
	return ScannedObject{Reference: found.last, Damage: damage}, nil
}

// listObjects returns the keys of cluster clusterID in the order of their ends. It returns none if that
// cluster has several histories, because a key does not show to which it belongs.
func (f *objectFinder) listObjects(ctx context.Context, clusterID event.ClusterID) ([]Reference, error) {
	if objects, isCached := f.listed[clusterID]; isCached {
		return objects, nil
	}
	listings, err := f.ListClusters(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	histories, err := f.FindHistories(ctx, listings[clusterID])
	if err != nil {
		return nil, err
	}
	if f.listed[clusterID] = nil; len(histories.Catalogs) <= 1 {
		f.listed[clusterID] = slices.SortedFunc(slices.Values(listings[clusterID].objects), func(a, b Reference) int {
			return cmp.Or(cmp.Compare(a.End.Index, b.End.Index), cmp.Compare(a.IndexHash, b.IndexHash))
		})
	}
	return f.listed[clusterID], nil
}

// salvageObject extends verified, the first whole blocks of a damaged object, with its other intact batches.
// If object has only the fields of its key, or its index is damaged, all its batches count as one block.
func (r *Reader) salvageObject(ctx context.Context, object Reference, verified []event.Batch) (_ []event.Batch, err error) {
	blocks := []block{{end: object.End, length: maxObjectBytes + event.MaxBatchBytes}}
	var index *objectIndex
	if object.IndexBytes == 0 {
		object.IndexBytes, err = r.readIndexBytes(ctx, object)
	} else if index, err = r.fetchIndex(ctx, object); err == nil {
		blocks = index.blocks
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	batches, verifiedBytes := slices.Clip(verified), int64(feedplan.CountBytes(verified))
	for _, current := range blocks {
		if current.position < verifiedBytes {
			continue
		}
		intact, err := r.salvageBlock(ctx, object, current)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		batches = append(batches, intact...)
	}
	return batches, nil
}

// salvageBlock returns the intact batches of selected, also with an error. It skips a batch whose header is intact, and otherwise
// stops, because a search for the next header could find one forged inside an event.
func (r *Reader) salvageBlock(ctx context.Context, object Reference, selected block) (batches []event.Batch, _ error) {
	err := r.runRead(object.GetKey(), func() error {
		download := startTransfer(ctx, 0, pacing{})
		defer download.finish()
		body, err := r.store.OpenRange(download.ctx, object.GetKey(), object.IndexBytes+selected.position, selected.length)
		if err != nil {
			return err
		}
		defer body.Close()
		batches = nil
		for source := download.wrapReader(body); ; {
			contents, err := readBatchBytes(source)
			if errors.Is(err, event.ErrCorruptBatch) {
				return nil
			} else if err != nil {
				return err
			}
			// A reference from a key has no checksum. Any other exposes the batches of another history.
			logPosition := event.Batch(contents).LogPosition()
			if logPosition.Index > selected.end.Index || logPosition.Index == selected.end.Index && selected.end.Checksum != 0 && logPosition != selected.end {
				batches = nil
				return nil
			}
			if batch, err := event.ParseBatch(contents); err == nil {
				batches = append(batches, batch)
			}
			if logPosition.Index == selected.end.Index {
				return nil
			}
		}
	})
	return batches, err
}
