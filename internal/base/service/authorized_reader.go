package service

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// AuthorizedReader checks the grant of the context again after it has read each page. A tail or a
// waiting read could otherwise return an event that committed after its token's revocation:
//  1. The member is paused, or loses its connections to the voters.
//  2. The token is revoked, and an event commits.
//  3. The feed delivers the event before the member learns of the revocation.
type AuthorizedReader struct{ Reader Reader }

// Read implements Reader.
func (r AuthorizedReader) Read(ctx context.Context, request ReadRequest) (Page, error) {
	page, err := r.Reader.Read(ctx, request)
	if err == nil {
		err = authorizePage(auth.GetGrant(ctx), page)
	}
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

// OpenTail implements Reader.
func (r AuthorizedReader) OpenTail(ctx context.Context, from event.Offset) Tail {
	grant := auth.GetGrant(ctx)
	return TransformPages(r.Reader.OpenTail(ctx, from), func(page Page) (Page, error) { return page, authorizePage(grant, page) })
}

func authorizePage(grant *auth.Grant, page Page) error {
	endOffset := page.NextOffset
	if page.From == page.NextOffset {
		endOffset = 0
	}
	err := grant.AuthorizeEvents(endOffset)
	if errors.Is(err, problem.Unauthenticated) {
		// The connection is closing. The client may have a newer token, and would take this code as final.
		return problem.Errorf(problem.Lagging, "the token ended during the read; reconnect")
	}
	return err
}

// AuthorizeTopics returns problem.Forbidden unless grant permits the topic of each event of the page.
func (p Page) AuthorizeTopics(grant *auth.Grant) error {
	if !grant.HasTopicLimit() {
		return nil
	}
	for record, err := range p.IterateViews() {
		if err != nil {
			return err
		}
		if !grant.PermitsTopic(record.Topic) {
			return problem.Errorf(problem.Forbidden, "the token %q is limited to topics, and the request selects an event outside them", grant.GetTokenName())
		}
	}
	return nil
}
