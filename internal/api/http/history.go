package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	clusterIDParameter = "cluster_id"
	clusterIDHeader    = "Quorlog-Cluster-Id"
)

// errNeedsHistoryCheck passes a request from a fastConn to the handler, because that check may block.
var errNeedsHistoryCheck = errors.New("the append names a cluster, or has a condition that may be from another one")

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

// checkAppendHistory guards a cursor move like the save of a cursor, and an expected version likewise. It also refuses any append for another cluster.
func (h *handler) checkAppendHistory(ctx context.Context, response http.ResponseWriter, query url.Values, request *event.Append) error {
	conditions, err := request.Conditions.Decode()
	needsVersionCheck := h.needsVersionCheck(request)
	if err != nil || conditions.Cursor.Name == "" && !query.Has(clusterIDParameter) && !needsVersionCheck {
		return err
	}
	pinned, _ := event.ParseClusterID(query.Get(clusterIDParameter)) // checkCursorHistory reports a malformed ID. The zero ID names no cluster.
	if err := h.checkCursorHistory(ctx, response, query, conditions.Cursor.To); err != nil || !pinned.IsZero() || !needsVersionCheck {
		return err
	}
	refusal := h.backend.HistoryGuard.CheckVersion(request.FindExpectedVersion(), clusterIDParameter)
	if refusal == nil {
		return nil
	}
	// The retry of a stored append gets its receipt.
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	if _, err = h.backend.FindRequest(ctx, request.RequestID); errors.Is(err, problem.NotFound) {
		return refusal
	}
	return err
}

// needsVersionCheck does not block. It is false if the expected versions of request need no cluster ID.
func (h *handler) needsVersionCheck(request *event.Append) bool {
	return h.backend.HistoryGuard.MayRefuseVersions() && request.FindExpectedVersion() > 0
}
