package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// surveyWorkerCount is the number of indexes that SurveyPrefix reads at once.
const surveyWorkerCount = 16

// SurveyPrefix counts the objects of catalog that have batches after trimmedIndex, end at or before last, and are not in listings.
// It also returns the listed keys that are certain to belong to that log, trimmed ones included.
//
// An unused object has the number of a recorded one, so only a reference identifies an object. That takes a read of every 16th index.
func (r *Reader) SurveyPrefix(
	ctx context.Context, catalog Catalog, listings map[event.ClusterID]Listing, trimmedIndex event.Index, last Reference,
) (missingCount uint64, keys []string, _ error) {
	spans, err := r.listSpans(ctx, catalog, trimmedIndex, last.End.Index)
	if err != nil {
		return 0, nil, err
	}
	isListed, isNumberListed := map[string]bool{}, map[uint64]bool{}
	for _, listing := range listings {
		for _, object := range listing.objects {
			isListed[object.GetKey()], isNumberListed[object.Number] = true, true
		}
	}
	// The objects of a cluster are in the log up to its last one that a reference names. An ancestor's later ones are another history.
	lastNumbers, isMissing := map[event.ClusterID]uint64{}, map[uint64]bool{}
	for _, object := range append(slices.Clone(catalog.references), last) {
		if object.Number <= last.Number {
			lastNumbers[object.ClusterID] = object.Number
		}
	}
	for _, found := range spans {
		if found.last.Number <= last.Number {
			lastNumbers[found.last.ClusterID] = max(lastNumbers[found.last.ClusterID], found.last.Number)
			if key := found.last.GetKey(); isListed[key] {
				keys = append(keys, key)
			} else {
				isMissing[found.last.Number] = true
			}
		}
		// An unreadable index hides the references of these.
		for number := found.previous.Number + 1; number < found.last.Number && number <= last.Number; number++ {
			if !isNumberListed[number] {
				isMissing[number] = true
			}
		}
	}
	for clusterID, lastNumber := range lastNumbers {
		keys = append(keys, listings[clusterID].listUnambiguousKeys(lastNumber, last.End.Index)...)
	}
	return uint64(len(isMissing)), keys, nil
}

// listUnambiguousKeys returns the objects through lastNumber and endIndex whose numbers no other object of l has.
func (l Listing) listUnambiguousKeys(lastNumber uint64, endIndex event.Index) (keys []string) {
	objectCounts := map[uint64]int{}
	for _, object := range l.objects {
		objectCounts[object.Number]++
	}
	for _, object := range l.objects {
		if object.Number <= lastNumber && object.End.Index <= endIndex && objectCounts[object.Number] == 1 {
			keys = append(keys, object.GetKey())
		}
	}
	return keys
}

// listSpans returns, in any order, the results of findObject for the batches after index after, through index through.
func (r *Reader) listSpans(ctx context.Context, catalog Catalog, after, through event.Index) ([]span, error) {
	group, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	spans := map[span]bool{}
	for step := (through-min(after, through))/surveyWorkerCount + 1; after < through; after += step {
		index, endIndex := after+1, min(after+step, through)
		group.Go(func() error {
			for index <= endIndex {
				found, err := retryRead(ctx, func() (span, error) { return r.findObject(ctx, catalog, feedplan.AtIndex(index)) })
				if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, objectstore.ErrOffline) {
					return err
				}
				mutex.Lock()
				spans[found], index = true, found.last.End.Index+1
				mutex.Unlock()
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Collect(maps.Keys(spans)), err
}

// FindContinuedObject returns the object that ends at end, which it does not read. isContinued is false unless the next object is intact
// and ends at or before maxEndOffset. Its checksums then prove that end is in the log of catalog.
func (r *Reader) FindContinuedObject(ctx context.Context, catalog Catalog, end event.LogPosition, maxEndOffset event.Offset) (_ Reference, isContinued bool, _ error) {
	if end.Index >= catalog.GetLast().End.Index {
		return Reference{}, false, nil
	}
	found, err := retryRead(ctx, func() (span, error) {
		found, err := r.findObject(ctx, catalog, feedplan.AtIndex(end.Index+1))
		if err == nil {
			err = r.scanObject(ctx, found.last, pacing{}, func([]event.Batch) {})
		}
		return found, err
	})
	if errors.Is(err, ErrDamaged) {
		return Reference{}, false, nil
	}
	return found.previous, err == nil && found.previous.End == end && found.last.End.EndOffset <= maxEndOffset, err
}

// MeasureObjectsAfter returns the number and size of the objects of catalog with batches after trimmedIndex.
// The size omits any first ones whose indexes are damaged.
func (r *Reader) MeasureObjectsAfter(ctx context.Context, catalog Catalog, trimmedIndex event.Index) (objectCount uint64, byteCount int64, _ error) {
	if trimmedIndex <= catalog.GetStart().Index {
		return catalog.GetLast().Number, catalog.TotalBytes, nil
	}
	for after := trimmedIndex; after < catalog.GetLast().End.Index; {
		var found span
		index, err := retryRead(ctx, func() (_ *objectIndex, err error) {
			if found, err = r.findObject(ctx, catalog, feedplan.AtIndex(after+1)); err != nil {
				return nil, err
			}
			return r.loadIndex(ctx, found.last)
		})
		if objectCount, after = max(objectCount, catalog.GetLast().Number-found.previous.Number), found.last.End.Index; err == nil {
			return objectCount, catalog.TotalBytes - index.earlier.TotalBytes, nil
		} else if errors.Is(err, objectstore.ErrOffline) {
			break
		} else if !errors.Is(err, ErrDamaged) {
			return 0, 0, err
		}
	}
	return objectCount, 0, nil
}

// checkInheritedObjects fails if another cluster's trim has expired objects that the log of this voter, which is to start a cluster, still has.
// Only a cluster with a key in the archive keeps them. One that has formed writes such a key first, and a deleter states its expiry
// before its survey, so at least one of the two sees the other. Without isForming, an expired object that still exists is no error.
func (a *Archiver) checkInheritedObjects(ctx context.Context, parentID event.ClusterID, isForming bool) error {
	catalog := a.getRecord().Catalog
	start := findTrim(a.voter).Last
	if start.Index < catalog.GetStart().Index {
		start = catalog.GetStart()
	}
	if start.Index >= min(catalog.GetLast().End.Index, a.voter.GetBase().Index) {
		return nil
	}
	if clusterID := a.voter.GetClusterID(); isForming && !clusterID.IsZero() && clusterID != parentID {
		// A rehearsal may have only read access, and then keeps no object at any time.
		if err := a.newWriter(clusterID).RegisterVoter(ctx, a.config.Name); err != nil && !objectstore.IsAccessDenied(err) {
			return err
		}
	}
	found, err := a.reader.findObject(ctx, catalog, feedplan.AtIndex(start.Index+1))
	endIndex := start.Index + 1
	if err == nil {
		endIndex, err = found.last.End.Index, a.reader.probeObject(ctx, found.last)
	}
	isMissing := errors.Is(err, objectstore.ErrMissing)
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, objectstore.ErrOffline) {
		return err
	}
	if !isMissing && !isForming {
		return nil
	}
	survey, err := a.reader.surveyClusters(ctx)
	if errors.Is(err, ErrDamaged) && !isMissing {
		return nil // A damaged manifest stops all deletions.
	} else if err != nil {
		return err
	}
	// The parent may be deleting an object that still exists.
	index := slices.IndexFunc(survey, func(cluster trimplan.Cluster) bool {
		return cluster.ExpiredIndex >= endIndex && (isMissing || cluster.ID == parentID)
	})
	if index < 0 {
		return nil
	}
	return fmt.Errorf("this log starts at offset %d, and a trim of cluster %s has since passed its grace period, which deletes those events from the archive %s; "+
		"run `quorlog restore` now, or pass --accept-loss to `cluster create` to start without them", start.EndOffset, survey[index].ID, a.config.Store)
}
