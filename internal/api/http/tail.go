package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// serveTail answers 200 before it knows whether this member lags, because a browser reconnects
// after a closed stream but not after another status.
func (h *handler) serveTail(response http.ResponseWriter, request *http.Request, query url.Values) error {
	read, err := parseTailRequest(request.Header, query)
	encoding, encodingErr := parseEncoding(query)
	if err = cmp.Or(err, encodingErr, auth.GetGrant(request.Context()).AuthorizeTopic(read.Filter.Topic), h.checkHistory(response, query, read.From)); err != nil {
		return err
	}
	startsAtLogStart := !query.Has("from") && request.Header.Get("Last-Event-ID") == ""
	if !startsAtLogStart {
		if err := h.checkTailStart(request.Context(), read); err != nil {
			return err
		}
	}
	response.Header().Set("Content-Type", "text/event-stream")
	response.Header().Set("Cache-Control", "no-store, no-transform")
	// By default nginx forwards a response only once its buffer is full.
	response.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return nil
	}
	// Clients that keep the fields of an unterminated message across a reconnection dispatch it at this blank line.
	if _, err := response.Write([]byte{'\n'}); err != nil || http.NewResponseController(response).Flush() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.serving, cancel)()
	pages := h.newPageReader(ctx, jsonFormat)
	recheckHistory := sync.OnceValue(func() error { return h.checkHistory(response, query, read.From) })
	deliver := func(page service.Page) error {
		if err := recheckHistory(); err != nil {
			return err
		}
		startsAtLogStart = startsAtLogStart && page.From == page.NextOffset
		return writeTailPage(response, pages, page, encoding)
	}
	first := read
	if startsAtLogStart {
		h.beginAtLogStart(&first)
	}
	err = h.runTail(ctx, pages, first, deliver)
	for startsAtLogStart && continueAtLogStart(&first, err) {
		err = h.runTail(ctx, pages, first, deliver)
	}
	if err == nil {
		return nil
	}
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

// runTail delivers only empty pages until an event at or after request.Since has committed.
// It returns nil only at request.Until.
func (h *handler) runTail(ctx context.Context, pages *readbudget.Reader, request service.ReadRequest, deliver func(service.Page) error) error {
	for !request.Since.IsZero() {
		page, err := pages.Read(ctx, service.ReadRequest{
			Since: request.Since, Until: request.Until, Filter: request.Filter, Limit: 1, Wait: keepAliveInterval, Consistency: service.ConsistencyFollower,
		})
		if pages.Release(); err != nil {
			return err
		}
		if !request.MustRepeatSince(page) {
			request.From = page.From
			break
		}
		if err := deliver(page); err != nil {
			return err
		}
	}
	return pages.Tail(ctx, request, deliver)
}

func parseTailRequest(header http.Header, query url.Values) (service.ReadRequest, error) {
	read, err := parseReadRequest(query)
	// Repeated headers are joined, and so fail to parse.
	lastEventID := strings.Join(header.Values("Last-Event-ID"), ", ")
	if err != nil || lastEventID == "" {
		return read, err
	}
	lastOffset, err := parseOffset("Last-Event-ID", lastEventID)
	read.From, read.Since = lastOffset+1, time.Time{}
	return read, err
}

func writeTailPage(response http.ResponseWriter, pages *readbudget.Reader, page service.Page, encoding eventjson.Encoding) error {
	err := writeChunks(response, pages, page.CountUncompressedBytes(), func(writer *chunkWriter) error {
		if page.From == page.NextOffset && !page.IsUntilReached {
			writer.buffer = append(writer.buffer, ": keep-alive\n\n"...)
		}
		nextOffset := page.From
		appendDataField := func(buffer []byte, _ event.Offset) []byte { return append(buffer, "data: "...) }
		// The ID follows the data, because some clients resume after an ID whose message was cut off.
		err := writeRecords(writer, page, encoding, appendDataField, func(buffer []byte, offset event.Offset) []byte {
			nextOffset = offset + 1
			return append(appendIntegerField(buffer, "\nid: ", offset), "\n\n"...)
		})
		// This advances Last-Event-ID past the events that a filter skipped.
		if nextOffset < page.NextOffset {
			writer.buffer = appendMessagePrefix(append(writer.buffer, "event: position\n"...), page.NextOffset-1)
			writer.buffer = appendPosition(writer.buffer, page.NextOffset)
		}
		if page.IsUntilReached {
			writer.buffer = appendPosition(append(writer.buffer, "event: end\ndata: "...), page.NextOffset)
		}
		return err
	})
	if err != nil {
		return err
	}
	return http.NewResponseController(response).Flush()
}

func appendMessagePrefix(buffer []byte, offset event.Offset) []byte {
	return append(appendIntegerField(buffer, "id: ", offset), "\ndata: "...)
}

func appendPosition(buffer []byte, nextOffset event.Offset) []byte {
	return append(appendIntegerField(buffer, `{"next_offset":`, nextOffset), "}\n\n"...)
}
