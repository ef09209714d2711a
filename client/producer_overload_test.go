package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestProducerResendsOnlyItsFirstAppendWhileThatIsOverloaded(t *testing.T) {
	t.Parallel()
	const appendCount, firstRefusalCount = 100, 5
	log := servicetest.NewLog()
	var firstRequestCount, refusedSuccessorCount atomic.Int64
	server := startServer(t, replaceAppender(log, func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		isFirst := request.RequestID == "0"
		if isFirst {
			firstRequestCount.Add(1)
		}
		switch {
		case firstRequestCount.Load() > firstRefusalCount:
			log.Append(request, deadline, callback)
		case isFirst:
			callback(event.Receipt{}, problem.Overloaded)
		default:
			refusedSuccessorCount.Add(1)
			callback(event.Receipt{}, problem.PredecessorMissing)
		}
	}))
	cluster := newClient(t, client.Config{Timeout: time.Minute}, server.address)
	expectError(t, errors.Join(startAppends(t, cluster, appendCount, true)()...), nil)
	if count := refusedSuccessorCount.Load(); count >= appendCount {
		t.Errorf("%d successors were refused, expected each of %d at most once", count, appendCount-1)
	}
}
