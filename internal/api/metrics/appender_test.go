package metrics

import (
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// deferredAppender keeps the callback of the last append, for the test to call.
type deferredAppender struct {
	chain.Appender
	callback service.AppendCallback
}

func (a *deferredAppender) AppendInChain(_ event.Append, _ chain.Position, _ time.Time, callback service.AppendCallback) {
	a.callback = callback
}

func discardResult(event.Receipt, error) {}

func expectMetricLines(t *testing.T, registry Registry, expectedLines ...string) {
	t.Helper()
	response := httptest.NewRecorder()
	registry.NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, line := range expectedLines {
		if !strings.Contains(response.Body.String(), "\n"+line+"\n") {
			t.Fatalf("expected the line %q in:\n%s", line, response.Body)
		}
	}
}

func TestAppendCountsSeparateAcknowledgedFailedAndPendingAppends(t *testing.T) {
	next := &deferredAppender{}
	appender := NewRegistry().InstrumentAppender(next, new(atomic.Uint64))
	for _, err := range []error{nil, problem.Errorf(problem.NoQuorum, "refused"), problem.Errorf(problem.OutcomeUnknown, "timeout")} {
		appender.Append(event.Append{}, time.Time{}, discardResult)
		appender.Append(event.Append{}, time.Time{}, discardResult)
		next.callback(event.Receipt{}, err)
	}
	if counts := appender.CountAppends(); len(counts.AcknowledgedByWait) != 1 || counts.FailedCount != 2 || counts.PendingCount != 3 {
		t.Errorf("counts = %+v, expected 1 acknowledged, 2 failed and 3 pending", counts)
	}
}

func TestReportedWaitsAreWithinATenth(t *testing.T) {
	for wait := firstBucketBound; wait < 30*time.Minute; wait += wait / 13 {
		appender := Appender{cpuRefusalCount: new(atomic.Uint64)}
		appender.waits.recordWait(wait, true)
		var reported time.Duration
		for microseconds := range appender.CountAppends().AcknowledgedByWait {
			reported = time.Duration(microseconds) * time.Microsecond
		}
		if math.Abs(reported.Seconds()/wait.Seconds()-1) > 0.1 {
			t.Errorf("a wait of %s is reported as %s", wait, reported)
		}
	}
}

func TestExportedWaitBucketsHaveInclusiveBounds(t *testing.T) {
	registry := NewRegistry()
	appender := registry.InstrumentAppender(nil, new(atomic.Uint64))
	for index, wait := range []time.Duration{0, 4 * time.Millisecond, 4*time.Millisecond + 1, 24 * time.Hour} {
		appender.waits.recordWait(wait, index%2 == 0)
	}
	const name = "quorlog_append_duration_seconds"
	expectMetricLines(t, registry, name+`_bucket{le="0.0005"} 1`, name+`_bucket{le="0.002"} 1`, name+`_bucket{le="0.004"} 2`,
		name+`_bucket{le="0.008"} 3`, name+`_bucket{le="8.192"} 3`, name+`_bucket{le="+Inf"} 4`, name+"_sum 86400.008")
}

func BenchmarkInstrumentedAppend(b *testing.B) {
	next := &deferredAppender{}
	appender := NewRegistry().InstrumentAppender(next, new(atomic.Uint64))
	b.ReportAllocs()
	for b.Loop() {
		appender.Append(event.Append{}, time.Time{}, discardResult)
		next.callback(event.Receipt{}, nil)
	}
}
