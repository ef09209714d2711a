package kafkaapi

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestBriefOverloadDelaysBatchesWithoutAnErrorOrALaterDeadline(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	var firstDeadlines sync.Map
	var hasRecovered atomic.Bool
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if first, _ := firstDeadlines.LoadOrStore(request.RequestID, deadline); !deadline.Equal(first.(time.Time)) {
			t.Errorf("attempt %d of %s has the deadline %v, expected %v", request.AttemptNumber, request.RequestID, deadline, first)
		}
		// Like the forwarder, it refuses the successor of a refused append.
		if request.After == "" && request.AttemptNumber > 3 {
			hasRecovered.Store(true)
		}
		if hasRecovered.Load() {
			log.Append(request, deadline, callback)
		} else {
			callback(event.Receipt{}, problem.Overloaded)
		}
	})
	conn := dialNewServer(t, config).sendBatch(testBatch{}, "a").sendBatch(testBatch{sequence: 1}, "b")
	conn.expectOffset(0)
	conn.expectOffset(1)
	requireValues(t, log, "a", "b")
}
