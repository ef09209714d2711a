package readbudget

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// lastEvent is the result of a search for a key's newest event.
type lastEvent struct {
	exists bool
	// offset is that of the event. If none exists, it is one that the log's end has reached.
	offset event.Offset
	// isVersioned means that the replicated state has given the result, and version with it.
	isVersioned bool
	version     uint64
}

// readLastEvent returns a page that starts with the key's newest event, or that has no event and ends before any later one.
func (r *Reader) readLastEvent(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	request.IsLast = false
	for {
		last, err := r.findLastEvent(ctx, request)
		if err != nil {
			return service.Page{}, err
		}
		page, err := r.readEventAt(ctx, request, last)
		// An event that has arrived after the search is the key's first, and its append may have a newer one.
		if err != nil || last.exists || page.CountBytes() == 0 {
			return page, err
		}
	}
}

func (r *Reader) findLastEvent(ctx context.Context, request service.ReadRequest) (lastEvent, error) {
	if !request.Filter.HasTopic() || r.support.Versions == nil {
		return r.searchLastEvent(ctx, request)
	}
	newest, err := r.support.Versions.GetKeyVersion(ctx, request.Filter.Topic, request.Filter.Key)
	if errors.Is(err, problem.NotFound) {
		return r.searchLastEvent(ctx, request)
	}
	return lastEvent{exists: newest.Version > 0, offset: newest.Offset, isVersioned: true, version: newest.Version}, err
}

func (r *Reader) readEventAt(ctx context.Context, request service.ReadRequest, last lastEvent) (service.Page, error) {
	if request.From, request.Limit = last.offset, 1; last.version > 0 {
		request.Filter.Key = nil // The topic selects the same event, without a search of the index.
	}
	page, err := r.readPage(ctx, request)
	if startOffset, isTrimmed := problem.GetStartOffset(err); isTrimmed && last.isVersioned {
		err = problem.NewTrimmedKey(startOffset, last.version)
	}
	return page, err
}

// searchLastEvent reads all events of the key, through the end that the log has at first.
// It ignores later ones, because a page may end inside an append.
func (r *Reader) searchLastEvent(ctx context.Context, request service.ReadRequest) (last lastEvent, _ error) {
	var endOffset event.Offset
	scan := request
	for scan.Limit = service.MaxPageEvents; scan.Consistency == service.ConsistencyLeader || scan.From < endOffset; {
		page, err := r.readPage(ctx, scan)
		if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed && startOffset > scan.From {
			scan.From, endOffset, last = startOffset, max(endOffset, startOffset), lastEvent{}
			continue
		} else if err == nil && ctx.Err() != nil {
			err = problem.Errorf(problem.Lagging, "the search for the key's newest event reached offset %d of %d in its time; use a versioned topic, or page through the key's events", page.NextOffset, page.EndOffset)
		}
		if err != nil {
			return last, err
		}
		if scan.From = page.NextOffset; scan.Consistency == service.ConsistencyLeader {
			scan.Consistency, scan.MinEndOffset, endOffset = service.ConsistencyFollower, page.EndOffset, page.EndOffset
		}
		for record, err := range page.IterateViews() {
			if err != nil {
				return last, err
			} else if record.Offset < endOffset {
				last = lastEvent{exists: true, offset: record.Offset}
			}
		}
	}
	if !last.exists {
		last.offset = endOffset
	}
	return last, nil
}
