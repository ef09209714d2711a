package httpapi

import (
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	voterPathPrefix        = "/v1/voters/"
	maxAssignmentBodyBytes = 4 << 10
)

// assignmentBody is the part of a service.AssignRequest that is not in the path.
type assignmentBody struct {
	IfGeneration *uint32 `json:"if_generation"`
	Address      string  `json:"address,omitempty"`
	Name         string  `json:"name,omitempty"`
	Zone         string  `json:"zone,omitempty"`
}

func (h *handler) serveVoterAssignment(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	slotText := strings.TrimPrefix(request.URL.Path, voterPathPrefix)
	slot, err := strconv.Atoi(slotText)
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "the slot %.64q is not a number; use the voter's index in the assignments of /v1/status", slotText)
	}
	text, err := io.ReadAll(io.LimitReader(request.Body, maxAssignmentBodyBytes))
	if err != nil {
		return newBodyError(err)
	}
	var body assignmentBody
	if err := json.Unmarshal(text, &body, json.RejectUnknownMembers(true)); err != nil || body.IfGeneration == nil {
		return problem.Errorf(problem.InvalidRequest, `the body %.100q is invalid; send {"if_generation": N, "address": "HOST:PORT"} `+
			`with the slot's generation from /v1/status, and optionally "name" and "zone"`, text)
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
	progress, err := h.backend.AssignVoter(ctx, service.AssignRequest{
		Slot: slot, IfGeneration: *body.IfGeneration, Address: body.Address, Name: body.Name, Zone: body.Zone,
	})
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(progress)
	statusCode := http.StatusAccepted
	if progress.State == service.AssignDone {
		statusCode = http.StatusOK
	}
	if err == nil {
		writeJSON(response, statusCode, append(encoded, '\n'))
	}
	return err
}
