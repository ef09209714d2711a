package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

// NewConnectionCounter registers the metrics of the connections that this member accepts for protocol.
func (r Registry) NewConnectionCounter(protocol string) *service.ConnectionCounter {
	counter, labels := new(service.ConnectionCounter), prometheus.Labels{"protocol": protocol}
	promauto.With(r.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorlog_connections", Help: "Accepted connections that are open.", ConstLabels: labels,
	}, func() float64 { return float64(counter.OpenCount.Load()) })
	promauto.With(r.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_connections_accepted_total", Help: "Connections that this member has accepted.", ConstLabels: labels,
	}, func() float64 { return float64(counter.AcceptedCount.Load()) })
	return counter
}

// RegisterConnectionLimit exports the use of descriptors, in which each client connection holds one.
func (r Registry) RegisterConnectionLimit(descriptors *budget.Budget) {
	factory := promauto.With(r.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "quorlog_client_connection_limit", Help: "The most client connections that this member keeps open, over all protocols.",
	}).Set(float64(descriptors.Limit))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorlog_client_connections", Help: "Connections that count toward quorlog_client_connection_limit, including those in their handshake.",
	}, func() float64 { return float64(descriptors.CountHolders()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_connections_over_limit_total", Help: "Connections that arrived at quorlog_client_connection_limit. Those of clients were closed.",
	}, func() float64 { return float64(descriptors.CountRefusals()) })
}

// RegisterCrossZoneBytes exports the traffic of a member that has a zone.
func (r Registry) RegisterCrossZoneBytes(countBytes func() uint64) {
	promauto.With(r.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_cross_zone_sent_bytes_total", Help: "Bytes that this member has sent over TCP to members of other zones.",
	}, func() float64 { return float64(countBytes()) })
}
