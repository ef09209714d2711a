package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// parentEnd compares what the archive shows of a superseded cluster with the log of its successor. Offsets alone prove nothing:
// that log may end with uncommitted events, whose offsets the parent has since given to others.
type parentEnd struct {
	lineage  Lineage
	manifest Manifest
	// The successor has the parent's batches through knownIndex and its events before knownEndOffset, or its restore has reported them as lost.
	knownIndex     event.Index
	knownEndOffset event.Offset
	// laterObjects end after knownIndex, newest first.
	laterObjects []Reference
	// endOffset is the highest end of the parent's log that the archive shows.
	endOffset event.Offset
}

func (p *parentEnd) extendKnown(position event.LogPosition) {
	p.knownIndex, p.knownEndOffset = max(p.knownIndex, position.Index), max(p.knownEndOffset, position.EndOffset)
}

// checkParentEnd fails unless the archive is the parent's, and shows nothing that the successor would lose. inherited is as in checkParentFrom.
func (a *Archiver) checkParentEnd(ctx context.Context, lineage Lineage, inherited Reference) error {
	end, err := a.readParentEnd(ctx, lineage, inherited)
	switch {
	case err != nil:
		return err
	case lineage.isRestored():
		return a.checkLaterBatches(ctx, end)
	case len(end.laterObjects) == 0 && end.manifest.CommitEndOffset <= end.knownEndOffset:
		return nil
	}
	return fmt.Errorf("these directories end at offset %d, and the archive %s shows that cluster %s committed events or token revocations that they may lack, "+
		"which --supersede would lose; run `quorlog restore` with that archive and these directories", lineage.ForkOffset, a.config.Store, lineage.ParentID)
}

func (a *Archiver) readParentEnd(ctx context.Context, lineage Lineage, inherited Reference) (parentEnd, error) {
	manifest, manifestError := a.reader.ReadManifest(ctx, lineage.ParentID)
	if manifestError != nil && !errors.Is(manifestError, ErrDamaged) {
		return parentEnd{}, manifestError
	}
	objects, err := a.reader.listObjectsFrom(ctx, lineage.ParentID, inherited.Number, manifest)
	if err != nil {
		return parentEnd{}, err
	}
	if errors.Is(manifestError, objectstore.ErrMissing) && len(objects) == 0 || inherited.Number > 0 && (len(objects) == 0 || objects[0].End.Index < inherited.End.Index) {
		remedy := "pass --rehearsal instead"
		if lineage.isRestored() {
			remedy = "pass --accept-loss"
		}
		return parentEnd{}, fmt.Errorf("the archive %s lacks the manifest or the newest objects of cluster %s, so nothing shows that this log has all of that cluster's events; "+
			"mount it, or use the --archive of that cluster. If that is destroyed, %s", a.config.Store, lineage.ParentID, remedy)
	}
	end := parentEnd{lineage: lineage, manifest: manifest, knownIndex: lineage.SearchedIndex, knownEndOffset: lineage.PlannedEndOffset, endOffset: manifest.GetEndOffset()}
	end.extendKnown(a.voter.GetBase())
	if own, isStored := a.voter.FindStoredPosition(manifest.Commit.Index); isStored && own.Checksum == manifest.Commit.Checksum {
		end.extendKnown(own)
	}
	for _, object := range objects {
		if object.End.Index <= end.knownIndex {
			break
		}
		catalog, err := a.reader.LoadCatalog(ctx, object)
		if err != nil && !errors.Is(err, ErrDamaged) && !objectstore.IsAccessDenied(err) {
			return parentEnd{}, err
		}
		if last := catalog.GetLast().End; err == nil && a.isStored(last) {
			end.extendKnown(last)
			break
		}
		end.laterObjects, end.endOffset = append(end.laterObjects, object), max(end.endOffset, catalog.GetLast().End.EndOffset)
		if end.exceedsLog() {
			break
		}
	}
	return end, nil
}

// exceedsLog reports whether the parent has later events by its offsets alone, so that no further object needs to be read.
func (p *parentEnd) exceedsLog() bool {
	return p.endOffset > max(p.lineage.ForkOffset, p.knownEndOffset)
}

// isStored reports whether this voter's log has the batch that ends at position.
func (a *Archiver) isStored(position event.LogPosition) bool {
	own, isStored := a.voter.FindStoredPosition(position.Index)
	return isStored && own == position
}

// listObjectsFrom returns at least the objects of clusterID from firstNumber on, and the last one of manifest, newest first.
// It lists only their directories, because a whole listing can take minutes.
func (r *Reader) listObjectsFrom(ctx context.Context, clusterID event.ClusterID, firstNumber uint64, manifest Manifest) ([]Reference, error) {
	var listing Listing
	stated, _ := parseObjectKey(manifest.LastObject.Key)
	for number, isFinished := firstNumber, false; !isFinished; number += objectsPerDirectory {
		directory, previousCount := path.Dir(Reference{ClusterID: clusterID, Number: number}.GetKey()), len(listing.objects)
		if firstNumber == 0 {
			directory = path.Dir(directory)
		}
		if err := r.store.ListKeys(ctx, directory, func(key string) {
			if object, isObject := parseObjectKey(key); isObject {
				listing.objects = append(listing.objects, object)
			}
		}); err != nil {
			return nil, newOutageError(r.store, err)
		}
		isFinished = firstNumber == 0 || len(listing.objects) == previousCount && number > max(firstNumber, stated.Number)
	}
	return slices.SortedFunc(slices.Values(listing.AddManifestObject(manifest).objects), func(a, b Reference) int { return cmp.Compare(b.End.Index, a.End.Index) }), nil
}

// checkLaterBatches fails if the parent has committed an event or a token revocation that the restored log lacks, or if its later objects are unreadable.
// Other control records are harmless.
func (a *Archiver) checkLaterBatches(ctx context.Context, end parentEnd) (err error) {
	hasEvents, hasRevocation, isRead, searchedIndex := end.exceedsLog(), false, map[event.Index]bool{}, end.knownIndex
	if !hasEvents {
		_, err = a.reader.ScanListedObjects(ctx, Listing{objects: end.laterObjects}, nil, func(batch event.Batch) {
			if batch.Index() <= searchedIndex {
				return
			}
			if isRead[batch.Index()] = true; a.isStored(batch.LogPosition()) {
				end.extendKnown(batch.LogPosition())
			} else {
				hasEvents, hasRevocation = hasEvents || batch.EventCount() > 0, hasRevocation || tokenstore.HasRevocation(batch)
			}
		})
	}
	switch parentID := end.lineage.ParentID; {
	case err != nil:
		return err
	case hasEvents || end.endOffset > end.knownEndOffset:
		return fmt.Errorf("the archive %s shows that cluster %s has reached offset %d, and the restored log may lack its events from offset %d on, as when that "+
			"cluster has run since; restore it again, or pass --accept-loss to drop those events and any token revocations among them",
			a.config.Store, parentID, end.endOffset, end.knownEndOffset)
	case hasRevocation:
		return fmt.Errorf("the archive %s shows that cluster %s has revoked a token since the restore, and the new cluster would accept that token; "+
			"restore it again, or pass --accept-loss and repeat the revocation", a.config.Store, parentID)
	case len(end.laterObjects) > 0 && event.Index(len(isRead)) < end.laterObjects[0].End.Index-searchedIndex:
		return fmt.Errorf("the archive %s shows that cluster %s has run since the restore, and its later objects, which may revoke tokens, are missing, "+
			"damaged or denied; make them readable, or pass --accept-loss and repeat any revocation", a.config.Store, parentID)
	}
	return nil
}
