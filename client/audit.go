package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// AuditQuery selects the entries After a sequence number and Since a time, up to a Limit. The zero value selects the oldest.
	AuditQuery = service.AuditQuery
	// AuditPage has Entries, and tells with HasMore whether the query selects others.
	AuditPage = service.AuditPage
	// AuditEntry has the Sequence number and Time of a change, its Action, Target and Detail,
	// and the TokenName, TokenID and Member with which it was made.
	AuditEntry = service.AuditEntry
)

// ReadAuditPage needs the audit scope, and sees every change that was acknowledged before the call.
// To continue, set query.After to the Sequence of the last entry.
func (c *Client) ReadAuditPage(ctx context.Context, query AuditQuery) (page AuditPage, err error) {
	if err := query.Validate(); err != nil {
		return page, err
	}
	query.Since = query.Since.UTC()
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindReadAudit, Audit: &query}, &page)
	return page, err
}
