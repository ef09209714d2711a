package httpapi

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestOnlyTheDashboardAcceptsAnyQueryString(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	for _, target := range []string{"/?utm_source=chat", "/?a=1&a=2;%zz", "/assets/main.js?v=2"} {
		server.getTarget(target).readBody(200)
	}
	server.getTarget("/v1/status?utm_source=chat").expectProblem(400, problem.InvalidRequest, "utm_source")
}

func TestOnlyAssetsAcceptTheOriginOfAProxy(t *testing.T) {
	const origin = "https://proxy.invalid"
	server := startServer(t, servicetest.NewLog().NewBackend())
	for _, headers := range [][]string{{"Origin", origin}, {"Origin", origin, "Sec-Fetch-Site", "same-origin"}} {
		server.getTarget("/assets/main.js", headers...).readBody(200)
		server.getTarget("/assets/../v1/status", headers...).readBody(404)
		server.getTarget("/v1/status", headers...).expectProblem(403, problem.Forbidden, origin)
	}
	server.getTarget("/assets/main.js", "Origin", origin, "Sec-Fetch-Site", "cross-site").expectProblem(403, problem.Forbidden, origin)
}
