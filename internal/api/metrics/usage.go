package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	tokenEventRate = prometheus.NewDesc("quorlog_busiest_token_events_per_second", "Events that reach the leader from the busiest token names.", []string{"token"}, nil)
	tokenByteRate  = prometheus.NewDesc("quorlog_busiest_token_bytes_per_second", "Bytes that reach the leader from the busiest token names.", []string{"token"}, nil)
	topicEventRate = prometheus.NewDesc("quorlog_busiest_topic_events_per_second", "Events that reach the leader for the busiest topics.", []string{"topic"}, nil)
	topicByteRate  = prometheus.NewDesc("quorlog_busiest_topic_bytes_per_second", "Bytes that reach the leader for the busiest topics.", []string{"topic"}, nil)
)

// RegisterQuotaRefusals exports the result of countRefusals.
func (r Registry) RegisterQuotaRefusals(countRefusals func() uint64) {
	promauto.With(r.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_quota_refusals_total", Help: "Appends and Kafka requests that this member refused because their token had used its quota.",
	}, func() float64 { return float64(countRefusals()) })
}

// RegisterUsage exports the result of reportUsage, only to tokens with auth.ScopeMonitor.
func (r Registry) RegisterUsage(reportUsage func() service.Usage) {
	r.restricted.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		collectRates := func(rates []service.UsageRate, eventRate, byteRate *prometheus.Desc) {
			for _, rate := range rates {
				metrics <- prometheus.MustNewConstMetric(eventRate, prometheus.GaugeValue, rate.EventsPerSecond, rate.Name)
				metrics <- prometheus.MustNewConstMetric(byteRate, prometheus.GaugeValue, rate.BytesPerSecond, rate.Name)
			}
		}
		usage := reportUsage()
		collectRates(usage.Tokens, tokenEventRate, tokenByteRate)
		collectRates(usage.Topics, topicEventRate, topicByteRate)
	}))
}
