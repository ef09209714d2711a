package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	cursorPathPrefix = "/v1/cursors/"
	// anyVersion is the if_version of a write without a condition.
	anyVersion = "any"
)

var errVersionRequired = &problem.Error{Code: problem.InvalidRequest, Detail: "the write has no version, so it could overwrite a later one after a delay in the network; " +
	"add if_version=N with the version that you last read or wrote, or 0 for a new cursor, or accept that with if_version=any"}

func (h *handler) serveCursors(response http.ResponseWriter, request *http.Request, query url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	return writeEncodedDocument(response, request, func(memory *budget.Reservation) ([]byte, error) {
		prefix := query.Get("prefix")
		return h.backend.EncodeStateList(ctx, "http "+prefix, memory, func(ctx context.Context) (any, error) {
			cursors, err := h.backend.ListCursors(ctx, prefix)
			return map[string][]service.CursorStatus{"cursors": cursors}, err
		})
	})
}

func (h *handler) serveCursor(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		return h.backend.GetCursor(ctx, strings.TrimPrefix(request.URL.Path, cursorPathPrefix))
	})
}

// serveCursorWrite serves PUT and DELETE.
func (h *handler) serveCursorWrite(response http.ResponseWriter, request *http.Request, query url.Values) error {
	write, err := parseCursorWrite(request, query)
	if err != nil {
		return err
	}
	if write.ExpectedVersion == nil && query.Get("if_version") != anyVersion {
		writeProblem(response, request, http.StatusPreconditionRequired, errVersionRequired)
		return nil
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
	if write.ExpectedVersion == nil {
		if err := checkWriteDelay(ctx); err != nil {
			return err
		}
	}
	if err := h.checkCursorHistory(ctx, response, query, write.NextOffset); err != nil {
		return err
	}
	cursor, err := h.backend.WriteCursor(ctx, write)
	if err != nil {
		return err
	}
	if write.IsDeletion {
		response.WriteHeader(http.StatusNoContent)
		return nil
	}
	return h.writeDocument(response, request, cursor)
}

// parseCursorWrite applies or rejects everything that states a condition, because a write that
// ignored one would overwrite another client's position.
func parseCursorWrite(request *http.Request, query url.Values) (service.CursorWrite, error) {
	write := service.CursorWrite{Name: strings.TrimPrefix(request.URL.Path, cursorPathPrefix), IsDeletion: request.Method == http.MethodDelete}
	body, err := readCursorBody(request.Body, write.IsDeletion)
	if err != nil {
		return write, err
	}
	if body.Name != "" && body.Name != write.Name {
		return write, problem.Errorf(problem.InvalidRequest, "name is %.255q in the body and %.255q in the path; remove it from the body", body.Name, write.Name)
	}
	if write.ExpectedVersion, write.Owner = body.Version, body.Owner; !write.IsDeletion {
		write.NextOffset = *body.NextOffset
	}
	if value := query.Get("if_version"); value == anyVersion && body.Version != nil {
		return write, problem.Errorf(problem.InvalidRequest, "version is %d in the body and if_version is any; give one of them", *body.Version)
	} else if query.Has("if_version") && value != anyVersion {
		version, err := parseOffset("if_version", value)
		if err != nil {
			return write, newParameterError("if_version", value, "the cursor's version, 0 for a new cursor, or any")
		}
		if body.Version != nil && *body.Version != event.Index(version) {
			return write, problem.Errorf(problem.InvalidRequest, "version is %d in the body and if_version is %d; give one of them", *body.Version, version)
		}
		write.ExpectedVersion = new(event.Index(version))
	}
	return write, nil
}

// cursorBody has the fields of a GET's response, so that one can be edited and sent back.
type cursorBody struct {
	Name       string        `json:"name"`
	NextOffset *event.Offset `json:"next_offset"`
	Version    *event.Index  `json:"version"`
	Owner      *string       `json:"owner"`
}

// readCursorBody requires a body with NextOffset, unless isDeletion is true.
func readCursorBody(body io.Reader, isDeletion bool) (decoded cursorBody, err error) {
	text, err := io.ReadAll(io.LimitReader(body, maxCursorBodyBytes+1))
	if err != nil {
		return decoded, newBodyError(err)
	}
	if isDeletion && len(text) == 0 {
		return decoded, nil
	}
	switch err = json.Unmarshal(bytes.TrimPrefix(text, []byte(byteOrderMark)), &decoded, json.RejectUnknownMembers(true)); {
	case len(text) > maxCursorBodyBytes:
		err = fmt.Errorf("it exceeds %d bytes", maxCursorBodyBytes)
	case err == nil && decoded.NextOffset == nil && !isDeletion:
		err = errors.New("next_offset is missing")
	case err == nil:
		return decoded, nil
	}
	remedy := `send {"next_offset": N} with an integer N of at least 0`
	if isDeletion {
		remedy = `send no body, or {"version": N}`
	}
	return decoded, problem.Errorf(problem.InvalidRequest, "the body %.100q is invalid (%.200v); %s", text, err, remedy)
}
