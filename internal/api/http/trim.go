package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readfilter"
)

const maxTrimBodyBytes = 60 << 10

func (h *handler) serveTrim(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	text, err := io.ReadAll(io.LimitReader(request.Body, maxTrimBodyBytes))
	if err != nil {
		return newBodyError(err)
	}
	var body service.TrimRequest
	if err := json.Unmarshal(text, &body, json.RejectUnknownMembers(true)); err != nil {
		return problem.Errorf(problem.InvalidRequest, `the body %.100q is invalid; send {"before_offset": N} or {"before_time": "RFC 3339"}, `+
			`and optionally "dry_run" and "pass_cursors", in at most %d bytes`, text, maxTrimBodyBytes)
	}
	return h.serveUnconditionalWrite(response, request, func(ctx context.Context) (any, error) {
		return h.backend.TrimLog(ctx, body, noClientTicket)
	})
}

// beginAtLogStart takes a read that names no offset. Below the start of the log, that of a topic would need a leader.
func (h *handler) beginAtLogStart(read *service.ReadRequest) {
	if read.Since.IsZero() && !read.IsLast {
		read.From = h.backend.GetStartOffset()
	}
}

// continueAtLogStart moves a read that names no offset to the start of the log, if err states a later one.
func continueAtLogStart(read *service.ReadRequest, err error) (isMoved bool) {
	startOffset, isTrimmed := service.GetStartOffset(err)
	if isMoved = isTrimmed && startOffset > read.From; isMoved {
		read.From, read.Since = startOffset, time.Time{}
	}
	return isMoved
}

// checkTailStart refuses a tail of trimmed events with a status code, because a browser would repeat it for ever after a closed stream.
func (h *handler) checkTailStart(ctx context.Context, read service.ReadRequest) error {
	startOffset := h.backend.GetStartOffset()
	if read.From >= startOffset {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getTimeout(ctx))
	defer cancel()
	// The stream reports a transient error, after which a browser reconnects.
	if _, err := readfilter.SkipTrimmedRange(ctx, h.backend.ReadSupport, read.Filter, read.From, problem.NewTrimmed(uint64(startOffset))); errors.Is(err, problem.Trimmed) {
		return err
	}
	return nil
}
