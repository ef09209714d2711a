package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	cursorPathPrefix   = "/v1/cursors/"
	maxCursorBodyBytes = 4 << 10
)

func (h *handler) serveCursors(response http.ResponseWriter, request *http.Request, query url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	cursors, err := h.backend.ListCursors(ctx, query.Get("prefix"))
	if err != nil {
		return err
	}
	return writeDocument(response, map[string][]service.CursorStatus{"cursors": cursors})
}

func (h *handler) serveCursor(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	cursor, err := h.backend.GetCursor(ctx, strings.TrimPrefix(request.URL.Path, cursorPathPrefix))
	if err != nil {
		return err
	}
	return writeDocument(response, cursor)
}

// serveCursorWrite serves PUT and DELETE.
func (h *handler) serveCursorWrite(response http.ResponseWriter, request *http.Request, query url.Values) (err error) {
	write := service.CursorWrite{Name: strings.TrimPrefix(request.URL.Path, cursorPathPrefix), IsDeletion: request.Method == http.MethodDelete}
	if query.Has("if_version") {
		version, err := parseOffset("if_version", query.Get("if_version"))
		if err != nil {
			return err
		}
		write.ExpectedVersion = new(event.Index(version))
	}
	if !write.IsDeletion {
		if write.NextOffset, err = readCursorBody(request.Body); err != nil {
			return err
		}
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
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
	return writeDocument(response, cursor)
}

func readCursorBody(body io.Reader) (event.Offset, error) {
	text, err := io.ReadAll(io.LimitReader(body, maxCursorBodyBytes+1))
	if err != nil {
		return 0, newBodyError(err)
	}
	var decoded struct {
		NextOffset *event.Offset `json:"next_offset"`
		// These are ignored, so that the body of a GET can be edited and sent back.
		Name    string `json:"name"`
		Version uint64 `json:"version"`
	}
	switch err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &decoded, json.RejectUnknownMembers(true)); {
	case len(text) > maxCursorBodyBytes:
		err = fmt.Errorf("it exceeds %d bytes", maxCursorBodyBytes)
	case err == nil && decoded.NextOffset == nil:
		err = errors.New("next_offset is missing")
	case err == nil:
		return *decoded.NextOffset, nil
	}
	return 0, problem.Errorf(problem.InvalidRequest, `the body %.100q is invalid (%.200v); send {"next_offset": N} with an integer N of at least 0`, text, err)
}
