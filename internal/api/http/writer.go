package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
)

const writerPathPrefix = "/v1/writers/"

func (h *handler) serveWriters(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		writers, err := h.backend.ListWriters(ctx)
		return map[string][]service.Writer{"writers": writers}, err
	})
}

func (h *handler) serveWriterStart(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.serveUnconditionalWrite(response, request, func(ctx context.Context) (any, error) {
		return h.backend.StartWriter(ctx, strings.TrimPrefix(request.URL.Path, writerPathPrefix), noClientTicket)
	})
}

func (h *handler) serveWriterDeletion(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	if err := checkWriteDelay(ctx); err != nil {
		return err
	}
	err := h.backend.DeleteWriter(ctx, strings.TrimPrefix(request.URL.Path, writerPathPrefix), noClientTicket)
	if err == nil {
		response.WriteHeader(http.StatusNoContent)
	}
	return err
}
