package httpapi

import (
	"context"
	"math"
	"net/url"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// needsEndConfirmation reports whether page may be shorter than what its reader got from another
// member. A reader that sets min_end_offset has stated what it has seen.
func needsEndConfirmation(query url.Values, request service.ReadRequest, page service.Page) bool {
	return !hasLagBound(query) && isEndUnconfirmed(request, page)
}

// isEndUnconfirmed reports whether page ends early because this member has no more events.
func isEndUnconfirmed(request service.ReadRequest, page service.Page) bool {
	if page.IsLeaderRead || page.IsUntilReached {
		return false
	}
	// The Reader itself confirms a page that covers no offset.
	offsetCount := int(page.NextOffset - page.From)
	return offsetCount > 0 && page.NextOffset >= page.EndOffset && (offsetCount < request.Limit || !request.Filter.IsZero())
}

func hasLagBound(query url.Values) bool {
	return query.Has("min_end_offset")
}

// endConfirmer returns an empty page with the end of the leader's log, as of a time after the request began.
type endConfirmer func() (service.Page, error)

// newEndConfirmer asks the leader at once for a read by key, which almost always reaches the end of
// the log. The confirmed batches then arrive during the lookup.
func (h *handler) newEndConfirmer(ctx context.Context, query url.Values, request service.ReadRequest) endConfirmer {
	confirmEnd := sync.OnceValues(func() (service.Page, error) {
		ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx))
		defer cancel()
		return h.backend.Read(ctx, service.ReadRequest{From: math.MaxInt64, Limit: 1, Consistency: service.ConsistencyLeader})
	})
	if request.Filter.Key != nil && request.Wait == 0 && request.Consistency != service.ConsistencyLeader && !hasLagBound(query) {
		go func() { _, _ = confirmEnd() }() // A later call gets the result.
	}
	return confirmEnd
}

// confirmPageEnd returns page if the leader's log ends with it, and otherwise repeats request up to the leader's end.
func (h *handler) confirmPageEnd(ctx context.Context, pages *readbudget.Reader, request service.ReadRequest, page service.Page, confirmEnd endConfirmer) (service.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx))
	defer cancel()
	confirmed, err := confirmEnd()
	if err != nil {
		return service.Page{}, problem.Errorf(problem.Lagging, "%s; to accept a page that may lag, pass the highest next_offset that you have seen as min_end_offset, or 0", problem.Convert(err, problem.Lagging).Detail)
	}
	if confirmed.EndOffset <= page.NextOffset {
		return page, nil
	}
	request.Wait, request.MinEndOffset = 0, confirmed.EndOffset
	if page.Selection != nil && h.skipUnmatchedEvents(ctx, request, &page) {
		return page, nil
	}
	return pages.Read(ctx, request)
}

// skipUnmatchedEvents extends a filtered page to request.MinEndOffset if no event up to there matches. A
// busy log has always grown since the page was read, and a repeat would double the time of each lookup.
func (h *handler) skipUnmatchedEvents(ctx context.Context, request service.ReadRequest, page *service.Page) (isExtended bool) {
	ctx, cancel := context.WithTimeout(ctx, remainderTimeout)
	defer cancel()
	pages := h.newPageReader(ctx, jsonFormat)
	defer pages.Release()
	request.From, request.Since = page.NextOffset, time.Time{}
	remainder, err := pages.Read(ctx, request)
	if err != nil || remainder.CountBytes() > 0 || remainder.NextOffset < request.MinEndOffset {
		return false
	}
	page.NextOffset, page.EndOffset, page.IsUntilReached = remainder.NextOffset, remainder.EndOffset, remainder.IsUntilReached
	return true
}
