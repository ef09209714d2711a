package httpapi

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// throttledLog refuses two of every seven attempts for their quota.
type throttledLog struct {
	*servicetest.Log
	attemptCount atomic.Int64
}

func (l *throttledLog) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	if l.attemptCount.Add(1)%7 < 2 {
		callback(event.Receipt{}, &problem.Error{Code: problem.QuotaExceeded, RetryDelay: time.Millisecond})
		return
	}
	l.Log.Append(request, deadline, callback)
}

func TestUploadAboveItsQuotaStoresEveryLineInOrder(t *testing.T) {
	log := &throttledLog{Log: servicetest.NewLog()}
	backend := log.NewBackend()
	backend.Appender = log
	var body strings.Builder
	var expected []string
	for index := range 100 {
		body.WriteString(formatLine(fmt.Sprint("line-", index)))
		expected = append(expected, fmt.Sprintf(`{"offset":%d,"count":1,"duplicate":false}`, index))
	}
	expectLines(t, startServer(t, backend).sendRequest("POST", "/v1/appends", body.String()), expected...)
}
