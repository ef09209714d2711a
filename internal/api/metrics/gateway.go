package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorlog/quorlog/internal/base/service"
)

type gatewayCollector func() service.GatewayHealth

// RegisterGateway exports what a gateway knows of its path to the leader.
func (r Registry) RegisterGateway(getHealth func() service.GatewayHealth) {
	r.registry.MustRegister(gatewayCollector(getHealth))
}

func (gatewayCollector) Describe(chan<- *prometheus.Desc) {}

func (c gatewayCollector) Collect(output chan<- prometheus.Metric) {
	health, writer := c(), gaugeWriter(output)
	writer.writeFlag("quorlog_gateway_slow", "1 while this gateway is not ready because it is much slower than its peers.", health.SlowEvidence != "")
	writer.writeGauge("quorlog_gateway_round_trip_seconds", "The leader's latest round trip to this gateway.", health.RoundTrip.Seconds(), nil)
	writer.writeGauge("quorlog_gateway_peer_round_trip_seconds", "The median of the leader's round trips to all gateways.", health.PeerRoundTrip.Seconds(), nil)
	writeCounter := func(name, help string, value int64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	writeCounter("quorlog_relay_bypasses_total", "The times that this gateway stopped using a relay that was slow or had failed.", health.BypassCount)
}
