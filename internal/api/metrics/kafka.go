package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Kafka measures a member's Kafka API.
type Kafka struct {
	requests, producedRecords, fetchedRecords *prometheus.CounterVec
	scannedEvents, suspectedLosses            prometheus.Counter
	produceDuration                           prometheus.Observer
}

// KafkaGroups is what a coordinator reports about its consumer groups.
type KafkaGroups interface {
	CountGroups() int
	CountRebalances() int64
}

// RegisterKafka exports the metrics of the Kafka API.
func (r Registry) RegisterKafka(groups KafkaGroups) *Kafka {
	factory := promauto.With(r.registry)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorlog_kafka_groups", Help: "Groups with consumers that this member coordinates."},
		func() float64 { return float64(groups.CountGroups()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "quorlog_kafka_rebalances_total", Help: "Generations of groups that this member has started."},
		func() float64 { return float64(groups.CountRebalances()) })
	return &Kafka{
		requests:        newCounters("quorlog_kafka_requests_total", "Kafka requests, by API and by the first error of the response, CONNECTION_CLOSED or NONE.", "api", "error"),
		producedRecords: newCounters("quorlog_kafka_produced_records_total", "Records that this member acknowledged to Kafka producers, resends included.", "topic"),
		fetchedRecords:  newCounters("quorlog_kafka_fetched_records_total", "Records that this member sent to Kafka consumers.", "topic"),
		scannedEvents:   newCounters("quorlog_kafka_scanned_events_total", "Events of the log among which this member searched for those records.").WithLabelValues(),
		suspectedLosses: newCounters("quorlog_kafka_unacknowledged_breaks_total", "Connections of producers with acks=0 that broke, and so may have lost records.").WithLabelValues(),
		produceDuration: r.NewDurationHistogram("quorlog_kafka_produce_duration_seconds", "Time from a Produce request's arrival to its answer."),
	}
}

// CountRequest takes Kafka's names of the API and of the error.
func (k *Kafka) CountRequest(apiName, errorName string) {
	k.requests.WithLabelValues(apiName, errorName).Inc()
}

// ObserveProduce takes the duration of one Produce request.
func (k *Kafka) ObserveProduce(duration time.Duration) { k.produceDuration.Observe(duration.Seconds()) }

// CountProducedRecords takes a topic that exists, which bounds the number of series.
func (k *Kafka) CountProducedRecords(topic string, recordCount int) {
	k.producedRecords.WithLabelValues(topic).Add(float64(recordCount))
}

// CountFetchedRecords takes a topic that exists.
func (k *Kafka) CountFetchedRecords(topic string, recordCount int) {
	k.fetchedRecords.WithLabelValues(topic).Add(float64(recordCount))
}

// CountScannedEvents takes the events of a page, whether or not a consumer gets them.
func (k *Kafka) CountScannedEvents(eventCount int) { k.scannedEvents.Add(float64(eventCount)) }

// CountSuspectedLoss counts a broken connection of a producer with acks=0.
func (k *Kafka) CountSuspectedLoss() { k.suspectedLosses.Inc() }
