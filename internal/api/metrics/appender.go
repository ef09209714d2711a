package metrics

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// Appender counts and times the appends that this member takes from clients, over any protocol.
type Appender struct {
	next              chain.Appender
	results           *prometheus.CounterVec
	stored, duplicate prometheus.Counter
	cpuRefusalCount   *atomic.Uint64
	arrivalCount      atomic.Uint64
	waits             waitHistogram
	observations      sync.Pool
}

// observation is one unanswered append. It is pooled with its bound method, so that measuring
// allocates nothing.
type observation struct {
	owner       *Appender
	startedAt   clock.Instant
	callback    service.AppendCallback
	boundFinish service.AppendCallback
}

// InstrumentAppender returns an appender that measures next. cpuRefusalCount counts the appends that never reach it.
func (r Registry) InstrumentAppender(next chain.Appender, cpuRefusalCount *atomic.Uint64) *Appender {
	results := promauto.With(r.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "quorlog_appends_total", Help: "Appends that this member answered, by result: stored, duplicate or an error code.",
	}, []string{"result"})
	// A series that first appears with a positive value has no increase, so an alert would miss it.
	for _, code := range []problem.Code{problem.Overloaded, problem.NoQuorum, problem.OutcomeUnknown, problem.StorageFull, problem.Superseded} {
		results.WithLabelValues(string(code))
	}
	promauto.With(r.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_cpu_refusals_total", Help: "Appends that this member refused without decoding them, because its CPU was saturated.",
	}, func() float64 { return float64(cpuRefusalCount.Load()) })
	a := &Appender{next: next, cpuRefusalCount: cpuRefusalCount, results: results, stored: results.WithLabelValues("stored"), duplicate: results.WithLabelValues("duplicate")}
	r.registry.MustRegister(&a.waits)
	a.observations.New = func() any {
		created := &observation{owner: a}
		created.boundFinish = created.finishAppend
		return created
	}
	return a
}

// CountAppends returns the totals since this member started.
func (a *Appender) CountAppends() *service.AppendCounts {
	counts := &service.AppendCounts{AcknowledgedByWait: map[int64]uint64{}, FailedCount: a.cpuRefusalCount.Load()}
	var answerCount uint64
	for index := range waitBucketCount {
		acknowledgedCount, failedCount := a.waits.acknowledged[index].Load(), a.waits.failed[index].Load()
		if acknowledgedCount > 0 {
			counts.AcknowledgedByWait[getWaitBound(float64(index)-0.5).Microseconds()] = acknowledgedCount
		}
		counts.FailedCount += failedCount
		answerCount += acknowledgedCount + failedCount
	}
	// arrivalCount is loaded last, so it is at least answerCount.
	counts.PendingCount = a.arrivalCount.Load() - answerCount
	return counts
}

// Append implements service.Appender.
func (a *Appender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendInChain(request, chain.Position{}, deadline, callback)
}

// AppendInChain implements chain.Appender.
func (a *Appender) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	a.arrivalCount.Add(1)
	a.next.AppendInChain(request, position, deadline, a.observeCallback(callback, clock.Now()))
}

// AppendAll implements chain.BulkAppender.
func (a *Appender) AppendAll(requests []chain.Request) {
	a.arrivalCount.Add(uint64(len(requests)))
	now := clock.Now()
	for i := range requests {
		requests[i].Callback = a.observeCallback(requests[i].Callback, now)
	}
	chain.AppendAll(a.next, requests)
}

func (a *Appender) observeCallback(callback service.AppendCallback, now clock.Instant) service.AppendCallback {
	current := a.observations.Get().(*observation)
	current.startedAt, current.callback = now, callback
	return current.boundFinish
}

func (o *observation) finishAppend(receipt event.Receipt, err error) {
	a, callback := o.owner, o.callback
	a.waits.recordWait(clock.Now().Sub(o.startedAt), err == nil)
	o.callback = nil
	a.observations.Put(o)
	switch {
	case err != nil:
		a.results.WithLabelValues(string(problem.ConvertForUser(err, problem.OutcomeUnknown).Code)).Inc()
	case receipt.Duplicate:
		a.duplicate.Inc()
	default:
		a.stored.Inc()
	}
	callback(receipt, err)
}
