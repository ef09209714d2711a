package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/api/http/dashboard"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

type handler struct {
	backend service.Backend
	metrics http.Handler
	// serving ends when the server starts to shut down, and reading after the grace period.
	serving, reading context.Context
	isLoopback       bool
	logger           *slog.Logger
	// readinessChecks lets concurrent probes, which need no token, take the locks of the status once.
	readinessChecks singleflight.Group
}

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if h.backend.Drain.IsAnnounced() {
		response.Header().Set("Connection", "close")
	}
	if err := h.dispatchRequest(response, request); err != nil {
		// Append endpoints return a *problem.Error, so the default code applies only to reads.
		failure := problem.ConvertForUser(err, problem.Lagging)
		writeProblem(response, request, getStatusCode(failure.Code), failure)
	}
}

func (h *handler) dispatchRequest(response http.ResponseWriter, request *http.Request) error {
	if err := h.checkOrigin(request); err != nil {
		return err
	}
	matched := findRoute(request.URL.Path)
	if matched == nil {
		return problem.Errorf(problem.NotFound, "path %.100q does not exist; the API is under /v1/, for example /v1/events and /v1/status", request.URL.Path)
	}
	var selected endpoint
	switch request.Method {
	case http.MethodGet, http.MethodHead:
		selected = matched.get
	case http.MethodPost:
		selected = matched.post
	case http.MethodPut:
		selected = matched.put
	case http.MethodDelete:
		selected = matched.delete
	}
	if selected.serve == nil {
		response.Header().Set("Allow", matched.listMethods())
		detail := fmt.Sprintf("method %.20q is not allowed on this path; use %s", request.Method, matched.listMethods())
		writeProblem(response, request, http.StatusMethodNotAllowed, &problem.Error{Code: problem.InvalidRequest, Detail: detail})
		return nil
	}
	arrivalTime := time.Now()
	grant, err := h.authorizeRequest(request, matched)
	if errors.Is(err, problem.NoQuorum) {
		return h.serveWithoutRevocationList(response, request, matched, err)
	} else if err != nil {
		return err
	}
	if grant != nil {
		defer closeWithGrant(request, grant)()
		request = attachGrant(request, matched, grant)
		// Authorization takes up to auth.StartupTimeout in a new process.
		request = deductFromTimeout(request, time.Since(arrivalTime))
	}
	if err := checkPreconditions(request); err != nil {
		return err
	}
	if dashboard.HasPath(request.URL.Path) {
		// The page reads its own query string, and links from other tools add parameters to it.
		return selected.serve(h, response, request, nil)
	}
	query, err := parseQuery(request.URL.RawQuery, selected.parameters)
	if err != nil {
		return err
	}
	if request.Method == http.MethodGet && request.ContentLength > 0 && len(selected.parameters) > 0 {
		return problem.Errorf(problem.InvalidRequest, "this request takes no body; put %s in the query string", strings.Join(selected.parameters, ", "))
	}
	return selected.serve(h, response, request, query)
}
