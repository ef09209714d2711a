package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	clusterIDParameter = "cluster_id"
	clusterIDHeader    = "Quorlog-Cluster-Id"
)

// checkHistory applies the service.HistoryGuard, and names the cluster in the response. A member
// that has just started may learn its cluster during a read, so a read repeats the check with its
// first page.
func (h *handler) checkHistory(response http.ResponseWriter, query url.Values, nextOffset event.Offset) (err error) {
	var pinned event.ClusterID
	if query.Has(clusterIDParameter) {
		if pinned, err = event.ParseClusterID(query.Get(clusterIDParameter)); err != nil {
			return newParameterError(clusterIDParameter, query.Get(clusterIDParameter), "the "+clusterIDHeader+" header of an earlier response")
		}
	}
	if actual := h.backend.HistoryGuard.FindClusterID(); !actual.IsZero() {
		response.Header().Set(clusterIDHeader, actual.String())
	}
	return h.backend.HistoryGuard.CheckPosition(nextOffset, pinned, clusterIDParameter)
}

// checkCursorHistory first contacts the leader if that is needed to learn the cluster.
func (h *handler) checkCursorHistory(ctx context.Context, response http.ResponseWriter, query url.Values, nextOffset event.Offset) error {
	if guard := h.backend.HistoryGuard; guard.GetClusterID != nil && guard.GetClusterID().IsZero() {
		if _, err := h.backend.IssueTicket(ctx); err != nil {
			return err
		}
	}
	return h.checkHistory(response, query, nextOffset)
}
