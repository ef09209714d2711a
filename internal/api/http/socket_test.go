package httpapi

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestPendingAppendLearnsThatItsConnectionHasClosed(t *testing.T) {
	for _, extraFields := range []string{"", "X-Unknown: 1\r\n"} {
		backend, requests := servicetest.NewLog().NewBackend(), make(chan event.Append, 1)
		backend.Appender = servicetest.AppenderFunc(func(request event.Append, _ time.Time, callback service.AppendCallback) {
			requests <- request
			go func() {
				<-t.Context().Done()
				callback(event.Receipt{}, problem.Overloaded)
			}()
		})
		conn := startServer(t, backend).sendRaw(formatPost("a", extraFields))
		request := <-requests
		if request.IsCallerGone() {
			t.Fatalf("with the fields %q, IsCallerGone is true for an open connection", extraFields)
		}
		_ = conn.Close()
		for deadline := time.Now().Add(5 * time.Second); !request.IsCallerGone(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with the fields %q, IsCallerGone is false 5 s after the close", extraFields)
			}
		}
	}
}
