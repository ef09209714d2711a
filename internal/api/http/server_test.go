package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

type testServer struct {
	t       testing.TB
	address string
	// stop starts the shutdown.
	stop    context.CancelFunc
	serving sync.WaitGroup
}

func startServer(t testing.TB, backend service.Backend) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveListener(t, listener, backend)
}

func serveListener(t testing.TB, listener net.Listener, backend service.Backend) *testServer {
	backend.Resources = budget.NewResources(budget.Limits{})
	ctx, stop := context.WithCancel(t.Context())
	server := &testServer{t: t, address: listener.Addr().String(), stop: stop}
	server.serving.Go(func() {
		if err := Serve(ctx, listener, backend, nil, slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(server.serving.Wait)
	return server
}

type testResponse struct {
	*http.Response
	t testing.TB
}

// sendRequest takes headers as alternating names and values.
func (s *testServer) sendRequest(method, target, body string, headers ...string) testResponse {
	request, err := http.NewRequest(method, "http://"+s.address+target, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		s.t.Fatal(err)
	}
	return testResponse{response, s.t}
}

func (s *testServer) getTarget(target string, headers ...string) testResponse {
	return s.sendRequest("GET", target, "", headers...)
}

func (s *testServer) postEvent(key, data string) testResponse {
	return s.sendRequest("POST", "/v1/events", data, "Idempotency-Key", key, "Content-Type", "application/x-www-form-urlencoded")
}

type rawConn struct {
	*net.TCPConn
	t      testing.TB
	reader *bufio.Reader
}

// sendRaw writes all of text to a new connection before anything is read.
func (s *testServer) sendRaw(text string) rawConn {
	socket, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	conn := rawConn{socket.(*net.TCPConn), s.t, bufio.NewReader(socket)}
	conn.writeText(text)
	return conn
}

func (c rawConn) writeText(text string) {
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c rawConn) readResponse() testResponse {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return testResponse{response, c.t}
}

func (r testResponse) readBody(expectedStatus int) string {
	r.t.Helper()
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil || r.StatusCode != expectedStatus {
		r.t.Fatalf("status is %d, expected %d; body %.300q, error %v", r.StatusCode, expectedStatus, body, err)
	}
	return string(body)
}

func (r testResponse) expectBody(status int, expected string) {
	r.t.Helper()
	if body := strings.TrimSuffix(r.readBody(status), "\n"); body != expected {
		r.t.Fatalf("body is %s, expected %s", body, expected)
	}
}

type problemBody struct {
	Code            problem.Code
	Detail, Outcome string
}

func (r testResponse) expectProblem(status int, code problem.Code, detail string) (decoded problemBody) {
	r.t.Helper()
	body := r.readBody(status)
	err := json.Unmarshal([]byte(body), &decoded)
	if err != nil || decoded.Code != code || !strings.Contains(decoded.Detail, detail) || r.Header.Get("Content-Type") != "application/problem+json" {
		r.t.Fatalf("body is %s with header %v, expected a problem with code %s and %q in its detail", body, r.Header, code, detail)
	}
	return decoded
}

func TestUnknownPathsAndMethodsAreProblems(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	server.getTarget("/events").expectProblem(404, problem.NotFound, "/v1/events")
	server.getTarget("/v1//events").expectProblem(404, problem.NotFound, "/v1//events")
	response := server.sendRequest("DELETE", "/v1/events", "")
	response.expectProblem(405, problem.InvalidRequest, "DELETE")
	if allowed := response.Header.Get("Allow"); allowed != "GET, HEAD, POST" {
		t.Fatalf("Allow is %q", allowed)
	}
}

func TestForeignOriginsAndHostsAreForbidden(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	for _, headers := range [][]string{
		{"Origin", "https://site.invalid"},
		{"Origin", "null"},
		{"Origin", "http://127.0.0.1:1"},
		{"Host", "site.invalid", "Origin", "http://site.invalid"},
		{"Host", "localhost.site.invalid"},
	} {
		server.sendRequest("POST", "/v1/events", "x", append(headers, "Idempotency-Key", "a")...).expectProblem(403, problem.Forbidden, headers[1])
		server.getTarget("/v1/events", headers...).expectProblem(403, problem.Forbidden, headers[1])
	}
	expectRequestIDs(t, log)
	for _, host := range []string{server.address, "LOCALHOST:8080", "[::1]:80"} {
		server.getTarget("/healthz", "Host", host, "Origin", "http://"+host).readBody(200)
	}
}

func TestStatusAndProbes(t *testing.T) {
	backend := servicetest.NewLog().NewBackend()
	startServer(t, backend).getTarget("/readyz").readBody(200)
	backend.Inspector = servicetest.Member{Status: service.Status{Name: "v", WaitingFor: []string{"w"}}, Members: []service.Member{{Name: "v"}}}
	server := startServer(t, backend)
	server.getTarget("/readyz").expectProblem(503, problem.NoQuorum, "not ready")
	server.sendRequest("HEAD", "/healthz", "").expectBody(200, "")
	server.getTarget("/v1/members").expectBody(200, `{"members":[{"name":"v","role":"","state":"","phi":null,"address":"","http_url":""}]}`)
	if body := server.getTarget("/v1/status").readBody(200); !strings.Contains(body, `"leader":null`) || !strings.Contains(body, `"waiting_for":["w"]`) {
		t.Fatalf("status is %s", body)
	}
}

func TestShutdownAnswersAppendsAndEndsStreams(t *testing.T) {
	log := servicetest.NewLog()
	backend := log.NewBackend()
	callbacks := make(chan service.AppendCallback, 1)
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) { callbacks <- callback })
	server := startServer(t, backend)
	server.sendRaw("")
	tail := server.getTarget("/v1/tail")
	pending := server.sendRaw(eventHeader + "Content-Length: 0\r\n\r\n")
	callback := <-callbacks
	server.stop()
	if body := tail.readBody(200); !strings.Contains(body, "event: error\ndata: {\"code\":\"lagging\"") {
		t.Fatalf("the stream is %q, expected a lagging error", body)
	}
	callback(event.Receipt{Offset: 3}, nil)
	pending.readResponse().expectBody(201, `{"offset":3,"duplicate":false}`)
}

func TestSlowRequestsTimeOutAndDelayNobody(t *testing.T) {
	t.Parallel()
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	header := server.sendRaw("GET /v1/sta")
	body := server.sendRaw(eventHeader + "Content-Length: 10\r\n\r\nabc")
	trickle := server.sendRaw(eventHeader + "Content-Length: 100000\r\n\r\n")
	lines := server.sendRaw(linesHeader + "Content-Length: 1000\r\n\r\n" + formatLine("complete") + "{")
	longPoll := server.sendRaw("GET /v1/events/2?wait=1m HTTP/1.1\r\nHost: localhost\r\n\r\n")
	for range 8 {
		time.Sleep(readTimeout / 10)
		trickle.writeText("x")
	}
	server.postEvent("other", "").readBody(201)
	body.readResponse().expectProblem(400, problem.InvalidRequest, "incomplete")
	trickle.readResponse().expectProblem(400, problem.InvalidRequest, "incomplete")
	expectLines(t, lines.readResponse(), `"offset":0`, "incomplete")
	if _, err := io.ReadAll(header); err != nil {
		t.Fatal(err)
	}
	expectRequestIDs(t, log, "complete", "other")
	server.postEvent("late", "awaited").readBody(201)
	longPoll.readResponse().expectBody(200, "awaited")
}
