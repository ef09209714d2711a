package httpapi

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// timeoutRecorder fails each call, and reports the time that remained until its deadline.
type timeoutRecorder struct {
	service.Backend
	timeouts chan time.Duration
}

func (r timeoutRecorder) recordDeadline(deadline time.Time, _ bool) error {
	r.timeouts <- time.Until(deadline)
	return problem.Errorf(problem.NoQuorum, "the test has no voters")
}

func (r timeoutRecorder) Append(_ event.Append, deadline time.Time, callback service.AppendCallback) {
	callback(event.Receipt{}, r.recordDeadline(deadline, true))
}

func (r timeoutRecorder) Read(ctx context.Context, _ service.ReadRequest) (service.Page, error) {
	return service.Page{}, r.recordDeadline(ctx.Deadline())
}

func (r timeoutRecorder) FindRequest(ctx context.Context, _ string) (event.Receipt, error) {
	return event.Receipt{}, r.recordDeadline(ctx.Deadline())
}

func (r timeoutRecorder) GetCursor(ctx context.Context, _ string) (service.Cursor, error) {
	return service.Cursor{}, r.recordDeadline(ctx.Deadline())
}

func (r timeoutRecorder) ListCursors(ctx context.Context, _ string) ([]service.CursorStatus, error) {
	return nil, r.recordDeadline(ctx.Deadline())
}

func (r timeoutRecorder) WriteCursor(ctx context.Context, _ service.CursorWrite) (service.Cursor, error) {
	return service.Cursor{}, r.recordDeadline(ctx.Deadline())
}

func TestTimeoutIncludesTheWaitForRevocations(t *testing.T) {
	const confirmationDelay = time.Second
	for name, request := range map[string]struct{ method, target, body string }{
		"fast path":    {"POST", "/v1/events", "a"},
		"append":       {"POST", "/v1/events?", "a"},
		"line":         {"POST", "/v1/appends", `{"request_id":"a","events":[{"data":"YQ=="}]}`},
		"read":         {"GET", "/v1/events", ""},
		"receipt":      {"GET", "/v1/requests/a", ""},
		"get cursor":   {"GET", "/v1/cursors/a", ""},
		"list cursors": {"GET", "/v1/cursors", ""},
		"write cursor": {"PUT", "/v1/cursors/a?if_version=0", `{"next_offset":0}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skipIfPaused := servicetest.WatchPauses(t)
			key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			recorder := timeoutRecorder{timeouts: make(chan time.Duration, 1)}
			backend := servicetest.NewLog().NewBackend()
			backend.Appender, backend.Reader, backend.RequestFinder, backend.CursorStore = recorder, recorder, recorder, recorder
			backend.Authenticator = auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
			server, token := startServer(t, backend), auth.SignToken(auth.Claims{Scopes: []auth.Scope{auth.ScopeAdmin}}, key)
			time.AfterFunc(confirmationDelay, func() { backend.Authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour}) })
			response := server.sendRequest(request.method, request.target, request.body, "Authorization", "Bearer "+token, "Idempotency-Key", "a")
			defer response.Body.Close()
			if len(recorder.timeouts) == 0 {
				skipIfPaused()
				t.Fatalf("the request got status %d without reaching the backend", response.StatusCode)
			}
			if timeout, limit := <-recorder.timeouts, service.DefaultTimeout-confirmationDelay/2; timeout <= 0 || timeout > limit {
				skipIfPaused()
				t.Fatalf("the backend's timeout is %s, expected a positive one of at most %s", timeout, limit)
			}
		})
	}
}
