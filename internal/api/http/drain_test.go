package httpapi

import (
	"context"
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// blockedReader serves one read, which lasts until its context ends.
type blockedReader struct {
	service.Reader
	started chan struct{}
	causes  chan error
}

func (r blockedReader) Read(ctx context.Context, _ service.ReadRequest) (service.Page, error) {
	close(r.started)
	<-ctx.Done()
	r.causes <- ctx.Err()
	return service.Page{}, ctx.Err()
}

func TestShutdownAnswersABlockedReadBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	backend, reader := servicetest.NewLog().NewBackend(), blockedReader{started: make(chan struct{}), causes: make(chan error, 1)}
	backend.Reader = reader
	server := startServer(t, backend)
	pending := server.sendRaw("GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
	<-reader.started
	server.stop()
	pending.readResponse().expectProblem(503, problem.Lagging, shutdownDetail)
	if cause := <-reader.causes; !errors.Is(cause, context.Canceled) {
		t.Errorf("the read ended with %v, expected a cancellation", cause)
	}
}
