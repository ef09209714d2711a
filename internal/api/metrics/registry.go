// Package metrics exposes a member's Prometheus metrics, which docs/monitoring.md lists.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// Registry holds the metrics of one member.
type Registry struct {
	registry *prometheus.Registry
	// restricted has the metrics that name other clients' tokens and topics.
	restricted *prometheus.Registry
}

// NewRegistry returns a registry with the metrics of the process and of the Go runtime.
func NewRegistry() Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return Registry{registry: registry, restricted: prometheus.NewRegistry()}
}

// NewHandler serves /metrics. A collector that fails omits only its own metrics.
func (r Registry) NewHandler() http.Handler {
	// A compressor takes more memory than the rest of an idle gateway's heap.
	options := promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true, MaxRequestsInFlight: 16}
	common, complete := promhttp.HandlerFor(r.registry, options), promhttp.HandlerFor(prometheus.Gatherers{r.registry, r.restricted}, options)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if auth.GetGrant(request.Context()).HasScope(auth.ScopeMonitor) {
			complete.ServeHTTP(response, request)
		} else {
			common.ServeHTTP(response, request)
		}
	})
}

// NewDurationHistogram registers a histogram with buckets from 0.5 ms to 8 s.
func (r Registry) NewDurationHistogram(name, help string) prometheus.Observer {
	return promauto.With(r.registry).NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucketBound.Seconds(), 2, exportedBucketCount)})
}
