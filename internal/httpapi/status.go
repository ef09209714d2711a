package httpapi

import (
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

func (h *handler) serveStatus(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return writeDocument(response, h.backend.GetStatus())
}

func (h *handler) serveMembers(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return writeDocument(response, map[string][]service.Member{"members": h.backend.ListMembers()})
}

func (h *handler) serveElections(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return writeDocument(response, h.backend.ListElections())
}

func (h *handler) serveHealth(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return writeDocument(response, map[string]bool{"alive": true})
}

func (h *handler) serveReadiness(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	status := h.backend.GetStatus()
	if status.IsReady {
		return writeDocument(response, map[string]bool{"ready": true})
	}
	if status.IsCommitStalled {
		return problem.Errorf(problem.NoQuorum, "member %q is not ready: no majority of the voters can store appends; run `quorlog status` for the cause", status.Name)
	}
	code := problem.NoQuorum
	if status.HasQuorum {
		code = problem.Lagging
	}
	return problem.Errorf(code, "member %q is not ready: state is %s and has_quorum is %t; see /v1/status", status.Name, status.State, status.HasQuorum)
}

func (h *handler) serveReplicas(response http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return writeDocument(response, map[string][]service.Replica{"replicas": h.backend.ListReplicas()})
}
