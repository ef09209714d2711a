package archive

import (
	"context"
	"encoding/json"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// These keys of the replicated state hold JSON, and need feature level 4.
const (
	// LedgerKey holds the trimplan.Ledger.
	LedgerKey = "archive/ledger"
	// DeletedKey holds deletedObjects.
	DeletedKey = "archive/deleted"
)

// deletedObjects describes the first objects of the catalog, which the store has no more. Only the status and the scrubber's rate depend on it.
type deletedObjects struct {
	ObjectCount uint64 `json:"object_count"`
	ByteCount   int64  `json:"byte_count"`
}

// decodeEntry returns the zero value and version 0 for no entry, and the zero value for an unreadable one.
func decodeEntry[T any](entries []service.StateEntry) (decoded T, version event.Index) {
	if len(entries) == 0 {
		return decoded, 0
	}
	if json.Unmarshal(entries[0].Value, &decoded) != nil {
		return *new(T), entries[0].Version
	}
	return decoded, entries[0].Version
}

// DecodeLedger takes the state's entries under LedgerKey. The zero Ledger permits no removal.
func DecodeLedger(entries []service.StateEntry) (_ trimplan.Ledger, version event.Index) {
	return decodeEntry[trimplan.Ledger](entries)
}

// BuildLedgerWrite returns the write that replaces the Ledger with version.
func BuildLedgerWrite(ledger trimplan.Ledger, version event.Index) service.StateWrite {
	value, _ := json.Marshal(ledger) // None of its types can fail.
	return service.StateWrite{Key: LedgerKey, Value: value, Condition: event.StateCondition{Key: LedgerKey, Version: version}}
}

// getLedger omits an expiry that this voter has not compared with its own log.
func (a *Archiver) getLedger() trimplan.Ledger {
	if a.config.GetLogStart == nil || a.config.GetLogStart().Index == 0 {
		return trimplan.Ledger{}
	}
	if ledger, _ := DecodeLedger(a.voter.ListState(LedgerKey)); ledger.Expired.Last.Index <= a.config.GetLogStart().Index {
		return ledger
	}
	return trimplan.Ledger{}
}

func (a *Archiver) getDeletedObjects() deletedObjects {
	deleted, _ := decodeEntry[deletedObjects](a.voter.ListState(DeletedKey))
	return deleted
}

// getExpiredIndex returns the last batch that the archive with catalog need not have.
func (a *Archiver) getExpiredIndex(catalog Catalog) event.Index {
	return max(a.getLedger().Expired.Last.Index, catalog.GetStart().Index)
}

// isExpired reports whether the batch at position may have been deleted.
func (a *Archiver) isExpired(position feedplan.Position) bool {
	expired := a.getLedger().Expired.Last
	return expired.Index > 0 && position.IsReachedBy(expired)
}

// IsRehearsal reports whether the cluster with this replicated state was restored or forked with --rehearsal.
// A fork counts as its parent until it has committed its own lineage.
func IsRehearsal(listState func(prefix string) []service.StateEntry) bool {
	entries := listState(LineageKey)
	if len(entries) == 0 {
		return false
	}
	lineage, err := DecodeLineage(entries[0].Value)
	return err != nil || lineage.Purpose == PurposeRehearsal
}

// MeasureBytesBefore returns the size of the archive before the block with the event at offset, or of all of it if that is not archived.
// It includes deleted objects.
func (a *Archiver) MeasureBytesBefore(ctx context.Context, offset event.Offset) (int64, error) {
	catalog := a.getRecord().Catalog
	if offset >= catalog.GetLast().End.EndOffset {
		return catalog.TotalBytes, nil
	}
	query := feedplan.NewQuery(feedplan.AtOffset(max(offset, catalog.GetStart().EndOffset)), 1)
	index, err := a.clientReader.findIndex(ctx, catalog, query.Start)
	if err != nil {
		return 0, err
	}
	return index.earlier.TotalBytes + index.selectBlocks(query).position, nil
}

// findIndex returns the index of the object with the batch at position.
func (r *Reader) findIndex(ctx context.Context, catalog Catalog, position feedplan.Position) (*objectIndex, error) {
	found, err := r.findObject(ctx, catalog, position)
	if err != nil {
		return nil, err
	}
	return r.loadIndex(ctx, found.last)
}
