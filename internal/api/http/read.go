package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

const shutdownDetail = "this member is shutting down; retry through another member"

var errReadInterrupted = &problem.Error{Code: problem.Lagging, Detail: shutdownDetail}

func (h *handler) readPage(ctx context.Context, pages *readbudget.Reader, response http.ResponseWriter, query url.Values, request service.ReadRequest,
	startsAtLogStart bool,
) (service.Page, error) {
	readerOffset := max(request.From, request.MinEndOffset)
	if err := h.checkHistory(response, query, readerOffset); err != nil {
		return service.Page{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx)+request.Wait)
	defer cancel()
	interruption := h.reading
	if request.Wait > 0 {
		interruption = h.serving
		defer extendWriteDeadline(response)
	}
	defer context.AfterFunc(interruption, cancel)()
	confirmEnd := h.newEndConfirmer(ctx, query, request)
	if startsAtLogStart {
		h.beginAtLogStart(&request)
	}
	page, err := pages.Read(ctx, request)
	for startsAtLogStart && continueAtLogStart(&request, err) {
		page, err = pages.Read(ctx, request)
	}
	if err == nil && needsEndConfirmation(query, request, page) {
		page, err = h.confirmPageEnd(ctx, pages, request, page, confirmEnd)
	}
	if err != nil && h.serving.Err() != nil {
		err = errReadInterrupted
	}
	return page, cmp.Or(h.checkHistory(response, query, readerOffset), err)
}

// checkSince refuses a read only by the log's time, because this member's clock may be behind.
func (h *handler) checkSince(ctx context.Context, read service.ReadRequest) error {
	if read.CheckSince(time.Now()) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx))
	defer cancel()
	probe := service.ReadRequest{Since: read.Since, Limit: 1, Consistency: service.ConsistencyFollower, OmitsEvents: true}
	page, err := h.backend.Read(ctx, probe)
	getRefusal := func() error { return read.CheckSince(time.Unix(0, int64(page.EndTimestamp))) }
	// The time of an idle log is that of its last batch.
	if support := h.backend.ReadSupport; err == nil && getRefusal() != nil && support != nil && support.AdvanceLogTime != nil {
		if err = support.AdvanceLogTime(ctx); err == nil {
			page, err = h.backend.Read(ctx, probe)
		}
	}
	if err != nil {
		return problem.Errorf(problem.Lagging, "this member cannot compare since with the log's time (%s); retry, or use another member", problem.Convert(err, problem.Lagging).Detail)
	}
	return getRefusal()
}

func (h *handler) servePage(response http.ResponseWriter, request *http.Request, query url.Values) error {
	read, err := parseReadRequest(query)
	encoding, encodingErr := parseEncoding(query)
	if err = cmp.Or(err, encodingErr); err != nil {
		return err
	}
	if err = h.checkSince(request.Context(), read); err != nil {
		return err
	}
	pages := h.newPageReader(request.Context(), jsonFormat)
	defer pages.Release()
	page, err := h.readPage(request.Context(), pages, response, query, read, !query.Has("from") && !read.IsLast)
	if err != nil {
		return err
	}
	isFirst := true
	appendSeparator := func(buffer []byte, _ event.Offset) []byte {
		if isFirst {
			isFirst = false
			return buffer
		}
		return append(buffer, ',')
	}
	response.Header()["Content-Type"] = jsonContentType
	err = writeChunks(response, pages, page.CountUncompressedBytes(), func(writer *chunkWriter) error {
		writer.buffer = append(writer.buffer, `{"events":[`...)
		err := writeRecords(writer, page, encoding, appendSeparator, appendNothing)
		writer.buffer = appendIntegerField(writer.buffer, `],"next_offset":`, page.NextOffset)
		if page.IsLeaderRead {
			writer.buffer = appendIntegerField(writer.buffer, `,"end_offset":`, page.EndOffset)
		}
		if hasLagBound(query) && isEndUnconfirmed(read, page) {
			writer.buffer = append(writer.buffer, `,"end_unconfirmed":true`...)
		}
		if page.IsUntilReached {
			writer.buffer = append(writer.buffer, `,"until_reached":true`...)
		}
		if read.MustRepeatSince(page) {
			writer.buffer = append(writer.buffer, `,"repeat_since":true`...)
		}
		writer.buffer = append(writer.buffer, "}\n"...)
		return err
	})
	if errors.Is(err, event.ErrCorruptBatch) {
		h.logger.Error("cannot decode a page", "from", page.From, "error", err)
		panic(http.ErrAbortHandler) // Closes the connection, so that the partial body is seen as incomplete.
	}
	return nil
}

func (h *handler) serveEvent(response http.ResponseWriter, request *http.Request, query url.Values) error {
	read, err := parseReadRequest(query)
	if err != nil {
		return err
	}
	read.Limit = 1
	if read.From, err = parseOffset("offset", strings.TrimPrefix(request.URL.Path, eventPathPrefix)); err != nil {
		return err
	}
	pages := h.newPageReader(request.Context(), rawFormat)
	defer pages.Release()
	page, err := h.readPage(request.Context(), pages, response, query, read, false)
	if err == nil {
		err = page.AuthorizeTopics(auth.GetGrant(request.Context()))
	}
	if err != nil {
		return err
	}
	var data []byte
	for record, err := range page.IterateViews() {
		if err != nil {
			return err
		}
		data = record.Data
	}
	if page.From == page.NextOffset {
		return problem.Errorf(problem.NotFound, "offset %d is not committed and the log has %d events; add wait=5s to wait for it", read.From, page.EndOffset)
	}
	header := response.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(data)))
	// A browser must neither render an event nor load it into another origin's page.
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	_ = (&chunkWriter{response: response, buffer: data, pages: pages}).writeBuffer() // A failed write closes the connection.
	return nil
}

func (h *handler) serveReceipt(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	requestID := strings.TrimPrefix(request.URL.Path, requestPathPrefix)
	if err := event.ValidateRequestID("request ID", requestID); err != nil {
		return err
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
	receipt, err := ctx.Value(readClientKey{}).(*readbudget.Client).FindRequest(ctx, &h.backend, requestID)
	if err != nil {
		return err
	}
	body := appendIntegerField(appendIntegerField(nil, `{"offset":`, receipt.Offset), `,"count":`, receipt.Count)
	writeJSON(response, http.StatusOK, append(body, "}\n"...))
	return nil
}
