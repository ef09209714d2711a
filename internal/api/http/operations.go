package httpapi

import (
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/api/http/dashboard"
)

const profilePathPrefix = "/debug/pprof/"

func (h *handler) serveMetrics(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	h.metrics.ServeHTTP(response, request)
	return nil
}

func (h *handler) serveDashboard(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	dashboard.ServeFile(response, request)
	return nil
}

func (h *handler) serveProfile(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	switch strings.TrimPrefix(request.URL.Path, profilePathPrefix) {
	case "profile":
		pprof.Profile(response, request)
	case "trace":
		pprof.Trace(response, request)
	default:
		pprof.Index(response, request)
	}
	return nil
}
