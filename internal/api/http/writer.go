package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
)

const writerPathPrefix = "/v1/writers/"

func (h *handler) serveWriters(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	writers, err := h.backend.ListWriters(ctx)
	if err != nil {
		return err
	}
	return h.writeDocument(response, request, map[string][]service.Writer{"writers": writers})
}

func (h *handler) serveWriterStart(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	started, err := h.backend.StartWriter(ctx, strings.TrimPrefix(request.URL.Path, writerPathPrefix))
	if err != nil {
		return err
	}
	return h.writeDocument(response, request, started)
}

func (h *handler) serveWriterDeletion(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	err := h.backend.DeleteWriter(ctx, strings.TrimPrefix(request.URL.Path, writerPathPrefix))
	if err == nil {
		response.WriteHeader(http.StatusNoContent)
	}
	return err
}
