package metrics

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// appender counts and times the appends that this member takes from clients, over any protocol.
type appender struct {
	next              chain.Appender
	results           *prometheus.CounterVec
	stored, duplicate prometheus.Counter
	duration          prometheus.Observer
	observations      sync.Pool
}

// observation is one unanswered append. It is pooled with its bound method, so that measuring
// allocates nothing.
type observation struct {
	owner       *appender
	startedAt   clock.Instant
	callback    service.AppendCallback
	boundFinish service.AppendCallback
}

// InstrumentAppender returns an appender that measures next.
func (r Registry) InstrumentAppender(next chain.Appender) chain.Appender {
	results := promauto.With(r.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "quorlog_appends_total", Help: "Appends that this member answered, by result: stored, duplicate or an error code.",
	}, []string{"result"})
	// A series that first appears with a positive value has no increase, so an alert would miss it.
	for _, code := range []problem.Code{problem.Overloaded, problem.NoQuorum, problem.OutcomeUnknown, problem.StorageFull} {
		results.WithLabelValues(string(code))
	}
	promauto.With(r.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "quorlog_cpu_refusals_total", Help: "Appends that this member refused without decoding them, because its CPU was saturated.",
	}, func() float64 { return float64(budget.CPURefusalCount.Load()) })
	a := &appender{
		next: next, results: results, stored: results.WithLabelValues("stored"), duplicate: results.WithLabelValues("duplicate"),
		duration: r.NewDurationHistogram("quorlog_append_duration_seconds", "Time from an append's arrival at this member to its answer."),
	}
	a.observations.New = func() any {
		created := &observation{owner: a}
		created.boundFinish = created.finishAppend
		return created
	}
	return a
}

func (a *appender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendLinked(request, chain.Link{}, deadline, callback)
}

func (a *appender) AppendLinked(request event.Append, link chain.Link, deadline time.Time, callback service.AppendCallback) {
	current := a.observations.Get().(*observation)
	current.startedAt, current.callback = clock.Now(), callback
	a.next.AppendLinked(request, link, deadline, current.boundFinish)
}

func (o *observation) finishAppend(receipt event.Receipt, err error) {
	a, callback := o.owner, o.callback
	a.duration.Observe(clock.Now().Sub(o.startedAt).Seconds())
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
