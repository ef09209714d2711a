package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// serveTail answers 200 before it knows whether this member lags, because a browser reconnects
// after a closed stream but not after another status.
func (h *handler) serveTail(response http.ResponseWriter, request *http.Request, query url.Values) error {
	from, err := parseTailStart(request.Header, query)
	if err != nil {
		return err
	}
	response.Header().Set("Content-Type", "text/event-stream")
	response.Header().Set("Cache-Control", "no-store")
	if request.Method == http.MethodHead || http.NewResponseController(response).Flush() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.serving, cancel)()
	memory := newMemoryReservation(ctx)
	err = h.backend.Tail(ctx, from, func(page service.Page) error {
		defer memory.Release()
		if !memory.Resize(estimateResponseBytes(page)) {
			return budget.ErrMemoryExhausted
		}
		return writeTailPage(response, page)
	})
	if h.serving.Err() != nil {
		err = errReadInterrupted
	}
	if request.Context().Err() == nil {
		failure := problem.ConvertForUser(err, problem.Lagging)
		message := appendProblem([]byte("event: error\ndata: "), getStatusCode(failure.Code), failure)
		_, _ = response.Write(append(message, '\n')) // The stream ends in either case.
	}
	return nil
}

func parseTailStart(header http.Header, query url.Values) (event.Offset, error) {
	read, err := parseReadRequest(query)
	// Repeated headers are joined, and so fail to parse.
	lastEventID := strings.Join(header.Values("Last-Event-ID"), ", ")
	if err != nil || lastEventID == "" {
		return read.From, err
	}
	lastOffset, err := parseOffset("Last-Event-ID", lastEventID)
	return lastOffset + 1, err
}

func writeTailPage(response http.ResponseWriter, page service.Page) error {
	err := writeChunks(response, func(writer *chunkWriter) error {
		if page.From == page.NextOffset {
			writer.buffer = append(writer.buffer, ": keep-alive\n\n"...)
		}
		return writeRecords(writer, page, appendMessagePrefix, "\n\n")
	})
	if err != nil {
		return err
	}
	return http.NewResponseController(response).Flush()
}

func appendMessagePrefix(buffer []byte, offset event.Offset) []byte {
	return append(appendIntegerField(buffer, "id: ", offset), "\ndata: "...)
}
