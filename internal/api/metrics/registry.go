// Package metrics exposes a member's Prometheus metrics, which docs/monitoring.md lists.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Registry holds the metrics of one member.
type Registry struct {
	registry *prometheus.Registry
}

// NewRegistry returns a registry with the metrics of the process and of the Go runtime.
func NewRegistry() Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return Registry{registry}
}

// NewHandler serves /metrics. A collector that fails omits only its own metrics.
func (r Registry) NewHandler() http.Handler {
	// A compressor takes more memory than the rest of an idle gateway's heap.
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true, MaxRequestsInFlight: 16})
}

// NewDurationHistogram registers a histogram with buckets from 0.5 ms to 8 s.
func (r Registry) NewDurationHistogram(name, help string) prometheus.Observer {
	return promauto.With(r.registry).NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucketBound.Seconds(), 2, exportedBucketCount)})
}
