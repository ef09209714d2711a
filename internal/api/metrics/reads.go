package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// InstrumentReads exports the counters of support, and sets its ObserveRead. memory is the budget of the readers.
func (r Registry) InstrumentReads(support *service.ReadSupport, memory *budget.Budget) {
	factory := promauto.With(r.registry)
	newLoader := func(value *atomic.Int64) func() float64 { return func() float64 { return float64(value.Load()) } }
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorlog_tails", Help: "Open tails of clients."}, newLoader(&support.TailCount))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorlog_filtered_tails", Help: "Open tails that have a filter."}, newLoader(&support.FilteredTailCount))
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_read_sent_bytes_total", Help: "Bytes of pages that readers' connections have accepted.",
	}, newLoader(&support.SentBytes))
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_read_memory_waits_total", Help: "Times that a reader queued for memory.",
	}, newLoader(&support.MemoryWaitCount))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorlog_decoded_batch_bytes", Help: "Memory of the decoded batches that are kept for other readers.",
	}, func() float64 { return float64(memory.CountRetainedBytes()) })
	results := factory.NewCounterVec(prometheus.CounterOpts{Name: "quorlog_reads_total", Help: "Pages read for clients, apart from tails."}, []string{"result"})
	durations := factory.NewHistogram(prometheus.HistogramOpts{
		Name: "quorlog_read_duration_seconds", Help: "Time to read a page that does not wait for events.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	})
	// An alert needs a series to exist before its first increase.
	for _, code := range []problem.Code{problem.Lagging, problem.NoQuorum, problem.Overloaded} {
		results.WithLabelValues(string(code))
	}
	served := results.WithLabelValues("served")
	support.ObserveRead = func(request service.ReadRequest, duration time.Duration, err error) {
		if err != nil {
			results.WithLabelValues(string(problem.Convert(err, problem.Lagging).Code)).Inc()
		} else if served.Inc(); request.Wait == 0 {
			durations.Observe(duration.Seconds())
		}
	}
}
