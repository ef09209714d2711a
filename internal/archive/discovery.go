package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Listing is what the keys of a store say about one cluster.
type Listing struct {
	// objects omit the parts of a Reference that are not in its key. LoadCatalog supplies them.
	objects []Reference
	// checkpointKeys may include checkpoints that were never recorded, which are valid all the same.
	checkpointKeys []string
	// HasManifest is true if the manifest exists, even a damaged one.
	HasManifest bool
	// SuccessorIDs have superseded the cluster.
	SuccessorIDs []event.ClusterID
}

// HasObjects reports whether the cluster has uploaded any batch.
func (l Listing) HasObjects() bool { return len(l.objects) > 0 }

// GetEndIndex returns the last batch according to the keys, or 0.
func (l Listing) GetEndIndex() (endIndex event.Index) {
	for _, object := range l.objects {
		endIndex = max(endIndex, object.End.Index)
	}
	return endIndex
}

// AddManifestObject returns l with the last object of manifest, which FindHistories then reports as damage if the store has lost it.
func (l Listing) AddManifestObject(manifest Manifest) Listing {
	if object, isValid := parseObjectKey(manifest.LastObject.Key); isValid && !slices.Contains(l.objects, object) {
		l.objects = append(slices.Clip(l.objects), object)
	}
	return l
}

// parseObjectKey returns the parts of a Reference that are in its key.
func parseObjectKey(key string) (object Reference, isValid bool) {
	cluster, rest, _ := strings.Cut(key, "/")
	object.ClusterID, _ = event.ParseClusterID(cluster) // The comparison below covers both errors.
	_, _ = fmt.Sscanf(rest, "objects/%d/%d-%d-%x", new(uint64), &object.Number, &object.End.Index, &object.IndexHash)
	return object, object.GetKey() == key
}

// ListClusters lists the keys of cluster clusterID, or all keys if it is zero. It omits a cluster that has only registrations.
func (r *Reader) ListClusters(ctx context.Context, clusterID event.ClusterID) (map[event.ClusterID]Listing, error) {
	listings, directory := map[event.ClusterID]Listing{}, ""
	if !clusterID.IsZero() {
		directory = clusterID.String()
	}
	if err := r.store.ListKeys(ctx, directory, func(key string) {
		cluster, _, _ := strings.Cut(key, "/")
		id, err := event.ParseClusterID(cluster)
		if err != nil {
			return
		}
		listing := listings[id]
		if key == getManifestKey(id) {
			listing.HasManifest = true
		} else if object, isObject := parseObjectKey(key); isObject {
			if listing.objects = append(listing.objects, object); r.serverErrorTimeout > 0 {
				r.listedKeys.Store(key, true)
			}
		} else if parsed, isIndexKey := parseIndexKey(key); isIndexKey && parsed.isCheckpoint {
			listing.checkpointKeys = append(listing.checkpointKeys, key)
		} else if successorID, err := event.ParseClusterID(path.Base(key)); err == nil && path.Dir(key) == getSuccessorDirectory(id) {
			listing.SuccessorIDs = append(listing.SuccessorIDs, successorID)
		} else {
			return
		}
		listings[id] = listing
	}); err != nil {
		return nil, newOutageError(r.store, err)
	}
	return listings, nil
}

// CheckListings fails if the store has had an outage in which it did not find objects, and now has keys that listings, its earlier ListClusters, lack.
func (r *Reader) CheckListings(ctx context.Context, listings map[event.ClusterID]Listing) error {
	if !r.hasObjectReturned.Load() {
		return nil
	}
	current, err := r.ListClusters(ctx, event.ClusterID{})
	for id, listing := range current {
		if !containsAll(listings[id].objects, listing.objects) {
			return fmt.Errorf("the archive %s had an outage, and now lists keys of cluster %s that it did not list before; repeat the command", r.store, id)
		}
	}
	return err
}

func containsAll[T comparable](values, required []T) bool {
	isPresent := make(map[T]bool, len(values))
	for _, value := range values {
		isPresent[value] = true
	}
	return !slices.ContainsFunc(required, func(value T) bool { return !isPresent[value] })
}

// LoadCatalog returns the Catalog that ends with object, of which it needs only the key.
func (r *Reader) LoadCatalog(ctx context.Context, object Reference) (Catalog, error) {
	var err error
	if object.IndexBytes, err = r.readIndexBytes(ctx, object); err != nil {
		return Catalog{}, err
	}
	index, err := r.fetchIndex(ctx, object)
	if err != nil {
		return Catalog{}, err
	}
	return index.extendCatalog(object.ClusterID), nil
}

// readIndexBytes returns the unverified length of the index of object, of which it needs only the key.
func (r *Reader) readIndexBytes(ctx context.Context, object Reference) (int64, error) {
	lengthField, err := r.readRange(ctx, object.GetKey(), 0, 4)
	if err != nil {
		return 0, err
	}
	return min(int64(binary.LittleEndian.Uint32(lengthField))+int64(len(vfs.EncodeChecksummed(nil))), maxIndexBytes), nil
}

// Histories is the logs that the objects of one cluster hold. There are several if a copy of the
// cluster's data directories has run with the same archive.
type Histories struct {
	// Catalogs has the longest of each log, longest first. Its last object may never have been
	// recorded. It is valid all the same, because only committed batches are uploaded.
	Catalogs []Catalog
	// Damage, unless nil, concerns an unreadable object that ends at EndIndex, beyond all Catalogs.
	Damage error
	// DamagedObjects has the keys of all such objects, newest first.
	DamagedObjects []Reference
	// EndIndex is the last batch according to the keys.
	EndIndex event.Index
}

// FindHistories separates forks from the unused objects that competing or stopping uploaders leave.
// Both have the number of another object, but an unused one ends on the longest history.
func (r *Reader) FindHistories(ctx context.Context, listing Listing) (found Histories, _ error) {
	objects := slices.SortedFunc(slices.Values(listing.objects), func(a, b Reference) int {
		return cmp.Or(cmp.Compare(b.End.Index, a.End.Index), cmp.Compare(b.Number, a.Number), cmp.Compare(b.IndexHash, a.IndexHash))
	})
	objectCounts, lastNumber := map[uint64]int{}, uint64(0)
	for _, object := range objects {
		objectCounts[object.Number]++
		found.EndIndex, lastNumber = max(found.EndIndex, object.End.Index), max(lastNumber, object.Number)
	}
	for _, object := range objects {
		if len(found.Catalogs) > 0 && objectCounts[object.Number] == 1 && object.Number < lastNumber {
			continue
		}
		catalog, err := r.LoadCatalog(ctx, object)
		isKnown := false
		for _, known := range found.Catalogs {
			if err == nil && !isKnown {
				isKnown, err = r.containsLogPosition(ctx, known, catalog.GetLast().End)
			}
		}
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return Histories{}, err
		case err != nil && len(found.Catalogs) == 0:
			found.Damage, found.DamagedObjects = cmp.Or(found.Damage, err), append(found.DamagedObjects, object)
		case err == nil && !isKnown:
			found.Catalogs = append(found.Catalogs, catalog)
		}
	}
	return found, nil
}

// MayContainLogPosition reports whether the log that ends at log position is a prefix of one of histories, or damage hides that.
func (r *Reader) MayContainLogPosition(ctx context.Context, histories Histories, logPosition event.LogPosition) (bool, error) {
	for _, catalog := range histories.Catalogs {
		if isFound, err := r.containsLogPosition(ctx, catalog, logPosition); isFound || errors.Is(err, ErrDamaged) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return len(histories.Catalogs) == 0, nil
}

// containsLogPosition reports whether the log that ends at log position is a prefix of catalog's.
func (r *Reader) containsLogPosition(ctx context.Context, catalog Catalog, logPosition event.LogPosition) (bool, error) {
	if logPosition.Index > catalog.GetLast().End.Index {
		return false, nil
	}
	found, err := r.findObject(ctx, catalog, feedplan.AtIndex(logPosition.Index))
	if err != nil || found.last.End.Index == logPosition.Index {
		return err == nil && found.last.End == logPosition, err
	}
	batches, err := r.ReadBatches(ctx, catalog, feedplan.NewQuery(feedplan.AtIndex(logPosition.Index), 1))
	return err == nil && batches[0].LogPosition() == logPosition, err
}
