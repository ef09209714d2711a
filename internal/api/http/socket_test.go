package httpapi

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestPendingAppendLearnsThatItsConnectionHasClosed(t *testing.T) {
	const line = `{"request_id":"a","events":[{"data":""}]}` + "\n"
	upload := fmt.Sprintf("POST /v1/appends HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(line), line)
	connectionIDs := map[uint32]bool{0: true}
	for _, text := range []string{formatPost("a", ""), formatPost("a", "X-Unknown: 1\r\n"), upload} {
		backend, requests := servicetest.NewLog().NewBackend(), make(chan event.Append, 1)
		backend.Appender = servicetest.AppenderFunc(func(request event.Append, _ time.Time, callback service.AppendCallback) {
			requests <- request
			go func() {
				<-t.Context().Done()
				callback(event.Receipt{}, problem.Overloaded)
			}()
		})
		conn := startServer(t, backend).sendRaw(text)
		request := <-requests
		if connectionIDs[request.ConnectionID] {
			t.Fatalf("the request %q has the connection ID %d, expected a new one", text, request.ConnectionID)
		}
		connectionIDs[request.ConnectionID] = true
		if request.IsCallerGone() {
			t.Fatalf("for the request %q, IsCallerGone is true for an open connection", text)
		}
		_ = conn.Close()
		for deadline := time.Now().Add(time.Minute); !request.IsCallerGone(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("for the request %q, IsCallerGone is false 5 s after the close", text)
			}
		}
	}
}

func TestRetryAfterFollowsTheStatedDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "1", time.Second: "1", 1100 * time.Millisecond: "2"} {
		backend := servicetest.NewLog().NewBackend()
		backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
			callback(event.Receipt{}, &problem.Error{Code: problem.Overloaded, RetryDelay: delay})
		})
		for _, extraFields := range []string{"", "X-Unknown: 1\r\n"} {
			response, err := http.ReadResponse(bufio.NewReader(startServer(t, backend).sendRaw(formatPost("a", extraFields))), nil)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if seconds := response.Header.Get("Retry-After"); seconds != expected {
				t.Errorf("with the delay %s and the fields %q, Retry-After is %q, expected %q", delay, extraFields, seconds, expected)
			}
		}
	}
}
