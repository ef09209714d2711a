package httpapi

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const eventHeader = "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: raw\r\n"

func expectRequestIDs(t *testing.T, log *servicetest.Log, expected ...string) {
	t.Helper()
	if stored := log.ListRequestIDs(); !slices.Equal(stored, expected) {
		t.Fatalf("the log holds %.500s, expected %.500s", fmt.Sprintf("%q", stored), fmt.Sprintf("%q", expected))
	}
}

func TestAppendIsIdempotent(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	server.postEvent("a", "x=1&y=%zz\x00\xff").expectBody(201, `{"offset":0,"duplicate":false}`)
	server.postEvent(`"a"`, "x=1&y=%zz\x00\xff").expectBody(200, `{"offset":0,"duplicate":true}`)
	server.postEvent("a", "other").expectProblem(422, problem.RequestIDConflict, "")
	server.postEvent("empty", "").expectBody(201, `{"offset":1,"duplicate":false}`)
	server.getTarget("/v1/events/0").expectBody(200, "x=1&y=%zz\x00\xff")
	server.getTarget("/v1/events/1").expectBody(200, "")
	server.getTarget("/v1/events/2").expectProblem(404, problem.NotFound, "offset 2")
}

func TestAnyRequestIDCanBeLookedUp(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	for i, requestID := range []string{"a/b", "a//b/", "..", ".", "../status", "100%", "a%2Fb", "dépôt 東京", " a+b?c#d ", `"q"\`, strings.Repeat("x", 255)} {
		target := "/v1/requests/" + url.PathEscape(requestID)
		server.getTarget(target).expectProblem(404, problem.NotFound, "is not in the log")
		server.postEvent(quoteKey(requestID), "").readBody(201)
		for _, variant := range []string{target, strings.ReplaceAll(target, "%2F", "/")} {
			server.getTarget(variant).expectBody(200, fmt.Sprintf(`{"offset":%d,"count":1}`, i))
		}
	}
	server.getTarget("/v1/requests/%FF").expectProblem(400, problem.InvalidRequest, "UTF-8")
}

func quoteKey(requestID string) string {
	return `"` + strings.NewReplacer(`"`, `\"`, `\`, `\\`).Replace(requestID) + `"`
}

func TestInvalidHeadersAreRefused(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	for _, key := range []string{"", `""`, `"open`, `"a"b`, `"a\n"`, "a\tb", "\xff", strings.Repeat("x", 256)} {
		server.postEvent(key, "x").expectProblem(400, problem.InvalidRequest, "Idempotency-Key")
	}
	server.sendRequest("POST", "/v1/events", "x").expectProblem(400, problem.InvalidRequest, "missing")
	server.sendRequest("POST", "/v1/events", "x", "Idempotency-Key", "a", "Idempotency-Key", "b").expectProblem(400, problem.InvalidRequest, "2 times")
	server.sendRequest("POST", "/v1/events", "x", "Idempotency-Key", "a", "Content-Encoding", "gzip").expectProblem(400, problem.InvalidRequest, "gzip")
	server.sendRequest("POST", "/v1/events?after=b", "x", "Idempotency-Key", "a").expectProblem(400, problem.InvalidRequest, "after")
	expectRequestIDs(t, log)
}

func formatChunkedBody(data string) string {
	return fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(data), data)
}

func TestEventSizeLimit(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	largest := strings.Repeat("x", event.MaxEventBytes)
	for _, rest := range []string{
		formatChunkedBody(largest + "x"),
		"Content-Length: 20971520\r\n\r\n" + strings.Repeat(largest, 20),
		"Content-Length: 9000000000000\r\nExpect: 100-continue\r\n\r\n",
	} {
		server.sendRaw(eventHeader+rest).readResponse().expectProblem(413, problem.TooLarge, "1048576")
	}
	expectRequestIDs(t, log)
	server.sendRaw(eventHeader + formatChunkedBody(largest)).readResponse().readBody(201)
	conn := server.sendRaw(eventHeader + "Content-Length: 1048576\r\nExpect: 100-continue\r\n\r\n")
	conn.readResponse().readBody(100)
	conn.writeText(largest)
	conn.readResponse().expectBody(200, `{"offset":0,"duplicate":true}`)
}

func TestTruncatedBodyIsNotStored(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	for _, rest := range []string{
		"Content-Length: 10\r\n\r\n",
		"Content-Length: 10\r\n\r\nabc",
		"Content-Length: 100000\r\n\r\nabc",
		"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n",
		"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\nzz\r\n",
	} {
		conn := server.sendRaw(eventHeader + rest)
		_ = conn.CloseWrite()
		conn.readResponse().expectProblem(400, problem.InvalidRequest, "incomplete")
	}
	expectRequestIDs(t, log)
}

func TestHTTP10BodyNeedsALength(t *testing.T) {
	log := servicetest.NewLog()
	server, header := startServer(t, log.NewBackend()), strings.Replace(eventHeader, "HTTP/1.1", "HTTP/1.0", 1)
	for _, rest := range []string{"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n", "\r\nabc"} {
		server.sendRaw(header+rest).readResponse().expectProblem(400, problem.InvalidRequest, "Content-Length")
	}
	expectRequestIDs(t, log)
	server.sendRaw(header+"Content-Length: 0\r\n\r\n").readResponse().expectBody(201, `{"offset":0,"duplicate":false}`)
}

func TestBackendErrorsKeepTheirOutcome(t *testing.T) {
	for _, test := range []struct {
		err                 error
		status              int
		code                problem.Code
		outcome, retryAfter string
	}{
		{problem.PredecessorMissing, 412, problem.PredecessorMissing, "refused", ""},
		{problem.Overloaded, 429, problem.Overloaded, "refused", "1"},
		{problem.NoQuorum, 503, problem.NoQuorum, "refused", "1"},
		{problem.NotLeader, 503, problem.NoQuorum, "refused", "1"},
		{problem.StorageFull, 507, problem.StorageFull, "refused", ""},
		{problem.OutcomeUnknown, 504, problem.OutcomeUnknown, "unknown", ""},
		{context.DeadlineExceeded, 504, problem.OutcomeUnknown, "unknown", ""},
	} {
		backend := service.Backend{Appender: servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
			callback(event.Receipt{}, test.err)
		})}
		response := startServer(t, backend).postEvent("a", "x")
		if body := response.expectProblem(test.status, test.code, ""); body.Outcome != test.outcome || response.Header.Get("Retry-After") != test.retryAfter {
			t.Errorf("%v: outcome is %q and the header is %v", test.err, body.Outcome, response.Header)
		}
	}
}

func FuzzParseIdempotencyKey(f *testing.F) {
	f.Add(`"a\"b"`)
	f.Fuzz(func(t *testing.T, value string) {
		if requestID, err := parseIdempotencyKey([]string{value}); err == nil && requestID != value && quoteKey(requestID) != value {
			t.Fatalf("%q became %q", value, requestID)
		}
	})
}

func BenchmarkPostEvent(b *testing.B) {
	b.Run("data", func(b *testing.B) { measurePostEvent(b, eventHeader) })
	b.Run("topic-key-header", func(b *testing.B) {
		measurePostEvent(b, strings.Replace(eventHeader, simpleRequestEnd, "?topic=parcel-scans&key=DE123456&header=status=loaded"+simpleRequestEnd, 1))
	})
}

func measurePostEvent(b *testing.B, header string) {
	conn := startServer(b, servicetest.NewLog().NewBackend()).sendRaw("")
	request, response := []byte(header+"Content-Length: 522\r\n\r\n"+strings.Repeat("x", 522)), make([]byte, 1024)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := conn.Write(request); err != nil {
			b.Fatal(err)
		}
		if _, err := conn.Read(response); err != nil {
			b.Fatal(err)
		}
	}
}
