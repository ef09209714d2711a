package httpapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// logTimeReader answers every read with an empty page of a log whose time is unixNano.
type logTimeReader struct {
	service.Reader
	unixNano atomic.Int64
}

func (r *logTimeReader) Read(context.Context, service.ReadRequest) (service.Page, error) {
	return service.Page{EndTimestamp: event.Timestamp(r.unixNano.Load())}, nil
}

func TestSinceIsComparedWithTheTimeOfTheLog(t *testing.T) {
	leaderTime, reader := time.Now().UTC().Add(time.Hour), &logTimeReader{}
	backend := servicetest.NewLog().NewBackend()
	backend.Reader, backend.ReadSupport = reader, &service.ReadSupport{AdvanceLogTime: func(context.Context) error {
		reader.unixNano.Store(leaderTime.UnixNano())
		return nil
	}}
	server := startServer(t, backend)
	server.getTarget("/v1/events?wait=1s&since="+leaderTime.Format(time.RFC3339)).expectBody(200, `{"events":[],"next_offset":0,"repeat_since":true}`)
	server.getTarget("/v1/events?wait=1s&since="+leaderTime.Add(time.Minute).Format(time.RFC3339)).expectProblem(400, problem.InvalidRequest, "/v1/tail?since=")
}
