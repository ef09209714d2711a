package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (h *handler) serveStatus(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return writeEncodedDocument(response, request, func(memory *budget.Reservation) ([]byte, error) {
		return h.backend.EncodeStatus(memory, h.backend.GetStatus())
	})
}

func (h *handler) serveMembers(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeDocument(response, request, map[string][]service.Member{"members": h.backend.ListMembers()})
}

// serveWithoutRevocationList lets /v1/status and /v1/members answer from start-up, and returns refusal for other routes.
// The token has a valid signature but may be revoked, so the documents have nothing about the log, and no address.
func (h *handler) serveWithoutRevocationList(response http.ResponseWriter, request *http.Request, matched *route, refusal error) error {
	if matched != routes["/v1/status"] && matched != routes["/v1/members"] {
		return refusal
	}
	status := h.backend.GetStatus()
	if matched == routes["/v1/members"] {
		return h.writeDocument(response, request, map[string][]service.Member{"members": {{Name: status.Name, Role: status.Role, State: service.Alive}}})
	}
	return h.writeDocument(response, request, service.Status{
		Name: status.Name, Role: status.Role, State: status.State, WaitingFor: status.WaitingFor, AcceptedAttestation: status.AcceptedAttestation,
		Warnings: []string{service.ReducedStatusWarning},
	})
}

func (h *handler) serveElections(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeDocument(response, request, h.backend.ListElections())
}

func (h *handler) serveUsage(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		return h.backend.ReportUsage(ctx)
	})
}

func (h *handler) serveHealth(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeDocument(response, request, map[string]bool{"alive": true})
}

func (h *handler) serveReadiness(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	if h.backend.Drain.RecordProbe(); h.backend.Drain.IsAnnounced() {
		return problem.Errorf(problem.Lagging, "this member is not ready: it is about to stop; use another")
	}
	shared, _, _ := h.readinessChecks.Do("", func() (any, error) { return h.backend.GetStatus(), nil })
	status := shared.(service.Status)
	if status.IsReady {
		return h.writeDocument(response, request, map[string]bool{"ready": true})
	}
	if status.IsSuperseded && status.Role == service.RoleGateway {
		return problem.Errorf(problem.Superseded, "member %q is not ready: another cluster has superseded its own; `quorlog status` names it", status.Name)
	}
	if status.IsCommitStalled {
		return problem.Errorf(problem.NoQuorum, "member %q is not ready: no majority of the voters can store appends; run `quorlog status` for the cause", status.Name)
	}
	if status.HasQuorum && slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.HasPrefix(warning, service.SlowGatewayWarning) }) {
		return problem.Errorf(problem.Lagging, "member %q is not ready: %s; see /v1/status", status.Name, service.SlowGatewayWarning)
	}
	code := problem.NoQuorum
	if status.HasQuorum {
		code = problem.Lagging
	}
	return problem.Errorf(code, "member %q is not ready: state is %s and has_quorum is %t; see /v1/status", status.Name, status.State, status.HasQuorum)
}

func (h *handler) serveReplicas(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	// Concurrent requests share one report, so only its encoding needs a slot.
	report := h.backend.ListReplicas()
	ctx, cancel := newBackendContext(request)
	defer cancel()
	return h.writeList(ctx, response, request, h.backend.Resources.StatusSlots, func() (any, error) { return report, nil })
}
