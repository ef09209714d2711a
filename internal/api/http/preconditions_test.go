package httpapi

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestEveryRouteRefusesPreconditions(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	for path, matched := range routes {
		for method, selected := range map[string]endpoint{"GET": matched.get, "POST": matched.post, "PUT": matched.put, "DELETE": matched.delete} {
			for _, name := range preconditionHeaders {
				if selected.serve != nil && (method != "GET" || name != "If-Modified-Since" && name != "If-Range") {
					server.sendRequest(method, path, formatLine("a"), "Idempotency-Key", "a", name, "*").expectProblem(400, problem.InvalidRequest, name)
				}
			}
		}
	}
	expectRequestIDs(t, log)
}

func TestFirstAppendOfAConnectionRefusesPreconditions(t *testing.T) {
	log := servicetest.NewLog()
	server := startServer(t, log.NewBackend())
	for _, name := range preconditionHeaders {
		request := "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: a\r\n" + name + ": *\r\nContent-Length: 1\r\n\r\nx"
		server.sendRaw(request).readResponse().expectProblem(400, problem.InvalidRequest, name)
	}
	expectRequestIDs(t, log)
}

func TestReadWithCacheValidatorsGetsTheWholeResponse(t *testing.T) {
	server := startServer(t, servicetest.FillLog(t, 1, 1, 1).NewBackend())
	server.sendRequest("GET", "/v1/events", "", "If-None-Match", `"a"`, "If-Modified-Since", "Sun, 10 Jan 2027 00:00:00 GMT").readBody(200)
}
