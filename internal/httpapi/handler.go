package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/dashboard"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	eventPathPrefix   = "/v1/events/"
	requestPathPrefix = "/v1/requests/"
)

type handler struct {
	backend service.Backend
	metrics http.Handler
	// serving ends when the server starts to shut down.
	serving    context.Context
	isLoopback bool
	logger     *slog.Logger
}

// endpoint is one method of one path.
type endpoint struct {
	// serve returns an error only if it has written nothing.
	serve      func(*handler, http.ResponseWriter, *http.Request, url.Values) error
	parameters []string
}

type route struct {
	get, post, put, delete endpoint
}

// routes replaces http.ServeMux, which redirects paths that contain "//" or "..", as request IDs may.
var routes = map[string]*route{
	"/v1/events": {
		get:  endpoint{(*handler).servePage, []string{"from", "since", "limit", "wait", "consistency", "min_end_offset", "key_prefix", "header", "cluster_id"}},
		post: endpoint{serve: (*handler).serveEventAppend},
	},
	cursorPathPrefix: {
		get:    endpoint{serve: (*handler).serveCursor},
		put:    endpoint{(*handler).serveCursorWrite, []string{"if_version", "cluster_id"}},
		delete: endpoint{(*handler).serveCursorWrite, []string{"if_version"}},
	},
	"/v1/cursors":     {get: endpoint{(*handler).serveCursors, []string{"prefix"}}},
	"/v1/appends":     {post: endpoint{serve: (*handler).serveLineAppends}},
	eventPathPrefix:   {get: endpoint{(*handler).serveEvent, []string{"wait", "consistency", "min_end_offset", "cluster_id"}}},
	"/v1/tail":        {get: endpoint{(*handler).serveTail, []string{"from", "key_prefix", "header", "cluster_id"}}},
	requestPathPrefix: {get: endpoint{serve: (*handler).serveReceipt}},
	"/v1/status":      {get: endpoint{serve: (*handler).serveStatus}},
	"/v1/members":     {get: endpoint{serve: (*handler).serveMembers}},
	"/v1/elections":   {get: endpoint{serve: (*handler).serveElections}},
	"/v1/replicas":    {get: endpoint{serve: (*handler).serveReplicas}},
	"/metrics":        {get: endpoint{serve: (*handler).serveMetrics}},
	profilePathPrefix: {get: endpoint{(*handler).serveProfile, []string{"seconds", "debug", "gc"}}},
	"/healthz":        {get: endpoint{serve: (*handler).serveHealth}},
	"/readyz":         {get: endpoint{serve: (*handler).serveReadiness}},

	"/":                       {get: endpoint{serve: (*handler).serveDashboard}},
	dashboard.AssetPathPrefix: {get: endpoint{serve: (*handler).serveDashboard}},
}

func findRoute(path string) *route {
	for _, prefix := range [...]string{eventPathPrefix, cursorPathPrefix, requestPathPrefix, profilePathPrefix, dashboard.AssetPathPrefix} {
		if strings.HasPrefix(path, prefix) {
			return routes[prefix]
		}
	}
	return routes[path]
}

func (r *route) listMethods() string {
	var methods []string
	if r.get.serve != nil {
		methods = append(methods, http.MethodGet, http.MethodHead)
	}
	if r.post.serve != nil {
		methods = append(methods, http.MethodPost)
	}
	if r.put.serve != nil {
		methods = append(methods, http.MethodPut)
	}
	if r.delete.serve != nil {
		methods = append(methods, http.MethodDelete)
	}
	return strings.Join(methods, ", ")
}

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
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
	grant, err := h.authorizeRequest(request, matched)
	if err != nil {
		return err
	}
	if grant != nil {
		defer closeWithGrant(request, grant)()
	}
	query, err := parseQuery(request.URL.RawQuery, selected.parameters)
	if err != nil {
		return err
	}
	return selected.serve(h, response, request, query)
}

// checkOrigin keeps web pages from using a browser to reach this member. A page that has rebound
// its own DNS name to 127.0.0.1 has a matching Origin, and shows only in the Host header.
func (h *handler) checkOrigin(request *http.Request) error {
	if h.isLoopback && !isLocalHost(request.Host) {
		return problem.Errorf(problem.Forbidden, "Host %.100q is not local and this member listens on loopback; use localhost or a loopback address", request.Host)
	}
	for _, origin := range request.Header["Origin"] {
		if !strings.EqualFold(origin, "http://"+request.Host) && !strings.EqualFold(origin, "https://"+request.Host) {
			return problem.Errorf(problem.Forbidden, "Origin %.100q differs from Host %.100q; send the request from a server or from the same origin", origin, request.Host)
		}
	}
	return nil
}

func isLocalHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback() || address.IsUnspecified()
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	// Only HTTP/1.0 clients omit the header, and browsers never do.
	return hostPort == "" || host == "localhost" || strings.HasSuffix(host, ".localhost")
}
