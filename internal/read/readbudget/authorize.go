package readbudget

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// authorizeFilter refuses a read that could return an event outside the token's topics. Narrowing
// the read instead would give a reader of the whole log an answer that silently lacks events.
func (r *Reader) authorizeFilter(ctx context.Context, filter event.Filter) error {
	if r.format.AuthorizesTopics {
		return nil
	}
	return auth.GetGrant(ctx).AuthorizeTopic(filter.Topic)
}

// ReadPosition is Read without the events, which every token that may read is permitted. The page's
// Selection has only the log position of the batch at From.
func (r *Reader) ReadPosition(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.readPage(ctx, request)
	page.Selection = new(event.Selection)
	for _, batch := range page.Batches {
		if batch.FirstOffset() <= page.From && page.From < batch.EndOffset() {
			page.Selection.LogPosition = batch.LogPosition()
		}
	}
	page.Batches, page.Decodings = nil, nil
	return page, err
}

// FindRequest is backend.FindRequest within the limits of the token of ctx. For a token that is
// limited to topics it reads the append's events, because the request ID index has no topics.
func (c *Client) FindRequest(ctx context.Context, backend *service.Backend, requestID string) (event.Receipt, error) {
	grant := auth.GetGrant(ctx)
	if err := grant.AuthorizeRequestID(requestID); err != nil {
		return event.Receipt{}, err
	}
	receipt, err := backend.FindRequest(ctx, requestID)
	if err != nil || !grant.HasTopicLimit() {
		return receipt, err
	}
	pages := c.NewReader(backend.Reader, Format{DecodesEvents: true, GetBufferBytes: func(service.Page, int) int { return 0 }})
	defer pages.Release()
	endOffset := receipt.Offset + event.Offset(receipt.Count)
	// The token may lack the read scope.
	page, err := pages.Read(auth.WithoutGrant(ctx), service.ReadRequest{From: receipt.Offset, Limit: 1, Consistency: service.ConsistencyFollower, MinEndOffset: endOffset})
	if err == nil {
		page.NextOffset = endOffset // An append is in one batch.
		err = page.AuthorizeTopics(grant)
	}
	if err != nil {
		return event.Receipt{}, err
	}
	return receipt, nil
}
