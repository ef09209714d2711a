package httpapi

import (
	"context"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// conditionReporter refuses every write, with its condition as the detail.
type conditionReporter struct{ service.CursorStore }

func (conditionReporter) WriteCursor(_ context.Context, write service.CursorWrite) (service.Cursor, error) {
	condition := "none"
	if write.ExpectedVersion != nil {
		condition = fmt.Sprint(*write.ExpectedVersion)
	}
	return service.Cursor{}, problem.Errorf(problem.VersionConflict, "condition %s", condition)
}

func TestCursorWriteIgnoresNoCondition(t *testing.T) {
	server := startServer(t, service.Backend{CursorStore: conditionReporter{}})
	const path = "/v1/cursors/billing"
	for _, write := range []struct{ method, query, body, expected string }{
		{"PUT", "?if_version=any", `{"next_offset": 1}`, "none"},
		{"PUT", "", `{"name": "billing", "next_offset": 1, "version": 7}`, "7"},
		{"PUT", "", `{"next_offset": 1, "version": 0}`, "0"},
		{"PUT", "?if_version=7", `{"next_offset": 1, "version": 7}`, "7"},
		{"DELETE", "?if_version=any", "", "none"},
		{"DELETE", "", `{"version": 7}`, "7"},
	} {
		server.sendRequest(write.method, path+write.query, write.body).expectProblem(412, problem.VersionConflict, "condition "+write.expected)
	}
	server.sendRequest("PUT", path, `{"next_offset": 1}`).expectProblem(428, problem.InvalidRequest, "if_version=any")
	server.sendRequest("DELETE", path, "").expectProblem(428, problem.InvalidRequest, "if_version=any")
	server.sendRequest("DELETE", path+"?if_version=", "").expectProblem(400, problem.InvalidRequest, "or any")
	server.sendRequest("DELETE", path+"?if_version=any", `{"version": 7}`).expectProblem(400, problem.InvalidRequest, "give one of them")
	server.sendRequest("PUT", path+"?if_version=8", `{"next_offset": 1, "version": 7}`).expectProblem(400, problem.InvalidRequest, "give one of them")
	server.sendRequest("PUT", path, `{"name": "audit", "next_offset": 1}`).expectProblem(400, problem.InvalidRequest, "audit")
	server.sendRequest("PUT", path, `{"next_offset": 1}`, "If-Match", `"7"`).expectProblem(400, problem.InvalidRequest, "if_version")
	server.sendRequest("DELETE", path, `{"if_version": 7}`).expectProblem(400, problem.InvalidRequest, "if_version")
}
