package restore

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// source is one copy of the log, which may have gaps: a directory or a history in the archive.
type source struct {
	// name is what Config.Preferred calls this copy, and label what the plan does.
	name, label string
	isPreferred bool
	// isRetained marks the voterstore.RetainedSegments of another source.
	isRetained bool
	// unprovenReason and damageReason, unless empty, explain Unknown and Damaged.
	unprovenReason, damageReason string
	// survivor is nil for the archive.
	survivor *voterstore.ReadOnlyStore
	last     event.LogPosition
	// recorded is what the directory's checkpoint says that the archive holds.
	recorded archive.Catalog
	// The copy's log is committed through commitIndex, and was once stored through syncedIndex.
	commitIndex, syncedIndex event.Index

	// head is the next batch, or nil at the end.
	head        event.Batch
	isExhausted bool
	readNext    func() (event.Batch, error, bool)
	stop        func()
	// revocations is shared by all sources, and gets those of every batch that is read.
	revocations tokenstore.RevocationSet

	// object holds head, if this is the archive.
	object archive.ScannedObject
	// scannedKeys are those of the objects that have been read.
	scannedKeys []string
	// damage explains the archive's gap before head, and endDamage why it ends before syncedIndex.
	damage, endDamage error
}

func newDirectorySource(directory string, survivor *voterstore.ReadOnlyStore, revocations tokenstore.RevocationSet) *source {
	s := &source{name: directory, label: directory, survivor: survivor, last: survivor.Last, commitIndex: survivor.CommitIndex, syncedIndex: survivor.SyncedIndex, revocations: revocations}
	record, _ := archive.DecodeRecord(logstate.ListCheckpointEntries(vfs.OS, directory, survivor.ClusterID, archive.StateKey)) // An unreadable record covers nothing.
	// The record outlasts lost segments.
	s.recorded, s.syncedIndex = record.Catalog, max(s.syncedIndex, record.GetLast().End.Index)
	s.readNext, s.stop = iter.Pull2(func(yield func(event.Batch, error) bool) {
		lastIndex := survivor.BaseIndex
		for batch, err := range survivor.ListBatches() {
			if err == nil && batch.Index() != lastIndex+1 {
				s.damageReason = cmp.Or(s.damageReason, fmt.Sprintf("batches before offset %d are damaged or missing", batch.FirstOffset()))
			}
			if !yield(batch, err) || err != nil {
				return
			}
			lastIndex = batch.Index()
		}
		if lastIndex < survivor.Last.Index {
			s.damageReason = cmp.Or(s.damageReason, "its last batches are damaged or missing")
		}
	})
	return s
}

// newArchiveSource omits the objects through skipped.
func newArchiveSource(
	ctx context.Context, reader *archive.Reader, catalog archive.Catalog, skipped archive.Reference, newer []archive.Reference, revocations tokenstore.RevocationSet,
) *source {
	last := catalog.GetLast().End
	s := &source{name: catalog.GetHistoryName(), last: last, commitIndex: last.Index, syncedIndex: last.Index, revocations: revocations}
	ctx, cancel := context.WithCancel(ctx)
	objects := make(chan archive.ScannedObject)
	var scanError error
	go func() {
		defer close(objects)
		scanError = reader.ScanObjectsAfter(ctx, catalog, skipped, func(object archive.ScannedObject) error {
			select {
			case objects <- object:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}, newer...)
	}()
	var remaining []event.Batch
	s.stop, s.readNext = cancel, func() (event.Batch, error, bool) {
		for s.damage = s.object.Damage; len(remaining) == 0; s.damage = cmp.Or(s.damage, s.object.Damage) {
			var isOpen bool
			if s.object, isOpen = <-objects; !isOpen {
				return nil, scanError, false
			}
			if s.object.Damage != nil {
				s.damageReason = cmp.Or(s.damageReason, s.object.Damage.Error())
			}
			remaining, s.scannedKeys = s.object.Batches, append(s.scannedKeys, s.object.GetKey())
		}
		batch := remaining[0]
		// The batches of newer extend the catalog, and are committed too.
		if batch.Index() > s.last.Index {
			s.last, s.commitIndex = batch.LogPosition(), batch.Index()
		}
		remaining = remaining[1:]
		return batch, nil, true
	}
	return s
}

// skipThrough makes head the first batch after index.
func (s *source) skipThrough(index event.Index) (err error) {
	for !s.isExhausted && err == nil && (s.head == nil || s.head.Index() <= index) {
		s.head, err, _ = s.readNext()
		if s.isExhausted = s.head == nil; !s.isExhausted {
			s.revocations.AddBatch(s.head)
		}
	}
	return err
}
