package httpapi

import (
	"context"
	"math"
	"net/url"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/readbudget"
	"github.com/quorlog/quorlog/internal/service"
)

// needsEndConfirmation reports whether page may be shorter than what its reader got from another
// member. A reader that sets consistency or min_end_offset has chosen its own bound on the lag.
func needsEndConfirmation(query url.Values, request service.ReadRequest, page service.Page) bool {
	if page.IsLeaderRead || page.IsUntilReached || query.Has("consistency") || query.Has("min_end_offset") {
		return false
	}
	// The Reader itself confirms a page that covers no offset.
	offsetCount := int(page.NextOffset - page.From)
	return offsetCount > 0 && page.NextOffset >= page.EndOffset && (offsetCount < request.Limit || !request.Filter.IsZero())
}

// confirmPageEnd returns page if the leader's log ends with it, and otherwise repeats request up to the leader's end.
func (h *handler) confirmPageEnd(ctx context.Context, pages *readbudget.Reader, request service.ReadRequest, page service.Page) (service.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx))
	defer cancel()
	confirmed, err := h.backend.Read(ctx, service.ReadRequest{From: math.MaxInt64, Limit: 1, Consistency: service.ConsistencyLeader})
	if err != nil {
		return service.Page{}, problem.Errorf(problem.Lagging, "%s; consistency=follower accepts a page that may lag", problem.Convert(err, problem.Lagging).Detail)
	}
	if confirmed.EndOffset <= page.NextOffset {
		return page, nil
	}
	request.Wait, request.MinEndOffset = 0, confirmed.EndOffset
	return pages.Read(ctx, request)
}
