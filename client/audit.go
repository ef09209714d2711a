package client

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// MaxAuditPageEntries bounds an [AuditPage].
const MaxAuditPageEntries = service.MaxAuditPageEntries

// AuditAction is a string such as "token.create". docs/audit.md lists all of them.
type AuditAction = event.AuditAction

// AuditQuery selects entries of the audit trail. The zero value selects the oldest.
type AuditQuery struct {
	// After omits the entries through that Sequence.
	After uint64
	// Since omits the entries with an earlier Time.
	Since time.Time
	// Limit is an upper bound on the entries. 0 selects [MaxAuditPageEntries].
	Limit int
	// IsNewestFirst returns the newest of the selected entries instead of the oldest, in descending order.
	IsNewestFirst bool
}

// AuditPage answers an [AuditQuery].
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
	// HasMore means that the query selects further entries.
	HasMore bool `json:"has_more"`
	// RemovedCount entries have made room for newer ones. The newest of them had the time RemovedThrough.
	RemovedCount   uint64    `json:"removed_count"`
	RemovedThrough time.Time `json:"removed_through,omitzero"`
}

// AuditEntry records one change.
type AuditEntry struct {
	// Sequence counts the entries from 1, in log order.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	// TokenName and TokenID are empty in a cluster without credentials, and for a change that no client ordered.
	TokenName string `json:"token_name,omitempty"`
	TokenID   string `json:"token_id,omitempty"`
	// IsAdmin means that the token has the admin scope, or is that of the signing key's holder.
	IsAdmin bool `json:"admin,omitempty"`
	// Member received the request.
	Member string      `json:"member,omitempty"`
	Action AuditAction `json:"action"`
	// Target names what has changed.
	Target string `json:"target"`
	Detail string `json:"detail,omitempty"`
}

// ReadAuditPage needs the audit scope, and sees every change that was acknowledged before the call.
// To continue, set query.After to the Sequence of the last entry.
func (c *Client) ReadAuditPage(ctx context.Context, query AuditQuery) (page AuditPage, err error) {
	converted := service.AuditQuery(query)
	if err := converted.Validate(); err != nil {
		return page, err
	}
	converted.Since = converted.Since.UTC()
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindReadAudit, Audit: &converted}, &page)
	return page, err
}
