package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// MaxAuditPageEntries bounds an AuditPage.
const MaxAuditPageEntries = 1000

// AuditEntry records one change.
type AuditEntry struct {
	// Sequence counts the entries from 1, in log order.
	Sequence uint64 `json:"sequence"`
	// Time is the timestamp of the batch with the change.
	Time time.Time `json:"time"`
	event.AuditNote
}

// AuditQuery selects entries. The zero value selects the oldest.
type AuditQuery struct {
	// After omits the entries through that Sequence.
	After uint64 `json:"after,omitzero"`
	// Since omits the entries with an earlier Time.
	Since time.Time `json:"since,omitzero"`
	// Limit is an upper bound on the entries. 0 selects MaxAuditPageEntries.
	Limit int `json:"limit,omitzero"`
	// IsNewestFirst returns the newest of the selected entries instead of the oldest, in descending order.
	IsNewestFirst bool `json:"newest_first,omitzero"`
}

// Validate returns problem.InvalidRequest for a query that cannot be executed.
func (q AuditQuery) Validate() error {
	if q.Limit < 0 || q.Limit > MaxAuditPageEntries {
		return problem.Errorf(problem.InvalidRequest, "limit is %d; use 1 to %d, and continue with after", q.Limit, MaxAuditPageEntries)
	}
	if year := q.Since.UTC().Year(); year < 1 || year > 9999 {
		return problem.Errorf(problem.InvalidRequest, "since is in the year %d; use one from 1 to 9999", year)
	}
	return nil
}

// AuditPage answers an AuditQuery.
type AuditPage struct {
	// Entries is never nil.
	Entries []AuditEntry `json:"entries"`
	// HasMore means that the query selects further entries.
	HasMore bool `json:"has_more"`
	// RemovedCount entries have made room for newer ones. The newest of them had the time RemovedThrough.
	RemovedCount   uint64    `json:"removed_count"`
	RemovedThrough time.Time `json:"removed_through,omitzero"`
}

// AuditReader reads the audit trail.
type AuditReader interface {
	// ReadAuditPage sees every change that was acknowledged before the call. It returns problem.InvalidRequest below feature level 4.
	ReadAuditPage(ctx context.Context, query AuditQuery) (AuditPage, error)
}

// EncodeAuditPage is EncodeDocument for the result of ReadAuditPage.
func (b *Backend) EncodeAuditPage(ctx context.Context, memory *budget.Reservation, query AuditQuery) ([]byte, error) {
	document, err := runInListClass(ctx, b.Resources.ListMemory, budget.MediumList, func(ctx context.Context) (any, error) {
		page, err := b.ReadAuditPage(ctx, query)
		if err != nil {
			return nil, err
		}
		return b.EncodeDocument(memory, page)
	})
	if err != nil {
		return nil, err
	}
	return document.([]byte), nil
}
