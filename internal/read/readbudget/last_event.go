package readbudget

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// readLastEvent returns a page that starts with the key's newest event, or that has no event and ends before any later one.
func (r *Reader) readLastEvent(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	request.IsLast = false
	if !request.Filter.HasTopic() || r.support.Versions == nil {
		return r.searchLastEvent(ctx, request)
	}
	newest, err := r.support.Versions.GetKeyVersion(ctx, request.Filter.Topic, request.Filter.Key)
	if errors.Is(err, problem.NotFound) {
		return r.searchLastEvent(ctx, request)
	} else if err != nil {
		return service.Page{}, err
	}
	if newest.Version > 0 {
		request.Filter.Key = nil // The topic selects the same event, without a search of the index.
	}
	page, err := r.readEventAt(ctx, request, newest.Offset)
	if startOffset, isTrimmed := problem.GetStartOffset(err); isTrimmed {
		err = problem.NewTrimmedKey(startOffset, newest.Version)
	}
	return page, err
}

// readEventAt takes the offset of the newest event if that exists, and otherwise one that the log's end has reached.
func (r *Reader) readEventAt(ctx context.Context, request service.ReadRequest, offset event.Offset) (service.Page, error) {
	request.From, request.Limit = offset, 1
	return r.readPage(ctx, request)
}

// searchLastEvent reads all events of the key, through the end that the log has at first.
func (r *Reader) searchLastEvent(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	var lastOffset, endOffset event.Offset
	exists := false
	scan := request
	for scan.Limit = service.MaxPageEvents; scan.Consistency == service.ConsistencyLeader || scan.From < endOffset; {
		page, err := r.readPage(ctx, scan)
		if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed && startOffset > scan.From {
			scan.From, exists = startOffset, false
			continue
		} else if err == nil && ctx.Err() != nil {
			err = problem.Errorf(problem.Lagging, "the search for the key's newest event reached offset %d of %d in its time; use a versioned topic, or page through the key's events", page.NextOffset, page.EndOffset)
		}
		if err != nil {
			return service.Page{}, err
		}
		for record, err := range page.IterateViews() {
			if err != nil {
				return service.Page{}, err
			}
			lastOffset, exists = record.Offset, true
		}
		if scan.From = page.NextOffset; scan.Consistency == service.ConsistencyLeader {
			scan.Consistency, scan.MinEndOffset, endOffset = service.ConsistencyFollower, page.EndOffset, page.EndOffset
		}
	}
	if !exists {
		lastOffset = scan.From
	}
	return r.readEventAt(ctx, request, lastOffset)
}
