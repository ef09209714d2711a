package httpapi

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

const idempotencyKeyHeader = "Idempotency-Key"

// appendResult holds a receipt, unless failure is set.
type appendResult struct {
	receipt event.Receipt
	failure *problem.Error
}

func (r appendResult) getStatusCode() int {
	switch {
	case r.failure != nil:
		return getStatusCode(r.failure.Code)
	case r.receipt.Duplicate:
		return http.StatusOK
	}
	return http.StatusCreated
}

// pendingAppend is a result that may not have arrived yet.
type pendingAppend struct {
	done   sync.WaitGroup
	isDone atomic.Bool
	result appendResult
}

func startAppend(appender service.Appender, request event.Append, position chain.Position, deadline time.Time) *pendingAppend {
	pending := new(pendingAppend)
	pending.done.Add(1)
	chain.Append(appender, request, position, deadline, pending.finishAppend)
	return pending
}

func (p *pendingAppend) finishAppend(receipt event.Receipt, err error) {
	p.result = appendResult{receipt: receipt}
	if err != nil {
		p.result.failure = problem.ConvertForUser(err, problem.OutcomeUnknown)
	}
	p.isDone.Store(true)
	p.done.Done()
}

// waitForResult needs no timer, because an Appender answers by the deadline.
func (p *pendingAppend) waitForResult() appendResult {
	p.done.Wait()
	return p.result
}

func (h *handler) serveEventAppend(response http.ResponseWriter, request *http.Request, query url.Values) error {
	// net/http reads no body then, and removes Transfer-Encoding, so the event would be stored without its data.
	if !request.ProtoAtLeast(1, 1) && request.Header.Get("Content-Length") == "" {
		return problem.Errorf(problem.InvalidRequest, "the request has HTTP/1.0 and no Content-Length; set that header, or use HTTP/1.1")
	}
	requestID, err := parseIdempotencyKey(request.Header[idempotencyKeyHeader])
	if err != nil {
		return err
	}
	if err := checkContentEncoding(request.Header); err != nil {
		return err
	}
	posted, err := parseEventParameters(query)
	if err != nil {
		return err
	}
	if posted.Data, err = readEventBody(response, request); err != nil {
		return err
	}
	encoded, err := newEventAppend(requestID, posted, query)
	if err != nil {
		return err
	}
	if err := auth.GetGrant(request.Context()).AuthorizeAppend(&encoded); err != nil {
		return err
	}
	deadline := time.Now().Add(getTimeout(request.Context()))
	if err := h.checkAppendHistory(request.Context(), response, query, &encoded); err != nil {
		return err
	}
	// The check of the history may have waited for a leader.
	if err := auth.GetGrant(request.Context()).RequireLease(); err != nil {
		return err
	}
	result := startAppend(h.backend.Appender, getCaller(request).identify(encoded), chain.Position{}, deadline).waitForResult()
	if result.failure != nil {
		return result.failure
	}
	writeJSON(response, result.getStatusCode(), appendReceipt(make([]byte, 0, 64), result.receipt, false))
	return nil
}

// parseIdempotencyKey accepts a bare request ID, or one in double quotes with \" and \\ escapes.
func parseIdempotencyKey(values []string) (string, error) {
	if len(values) == 0 {
		return "", problem.Errorf(problem.InvalidRequest, "the Idempotency-Key header is missing; set it to a unique request ID, and repeat that ID on retries")
	}
	if len(values) > 1 {
		return "", problem.Errorf(problem.InvalidRequest, "the Idempotency-Key header appears %d times; send it once", len(values))
	}
	requestID := values[0]
	if strings.HasPrefix(requestID, `"`) {
		var isValid bool
		if requestID, isValid = unquoteString(requestID); !isValid {
			return "", problem.Errorf(problem.InvalidRequest,
				`Idempotency-Key %.300q starts with a quote but is not one quoted string; close the quote, and escape " and \ inside it`, values[0])
		}
	}
	return requestID, event.ValidateRequestID(idempotencyKeyHeader, requestID)
}

func unquoteString(quoted string) (value string, isValid bool) {
	unquoted := make([]byte, 0, len(quoted))
	for i := 1; i < len(quoted); i++ {
		switch quoted[i] {
		case '"':
			return string(unquoted), i == len(quoted)-1
		case '\\':
			if i++; i == len(quoted) || quoted[i] != '"' && quoted[i] != '\\' {
				return "", false
			}
		}
		unquoted = append(unquoted, quoted[i])
	}
	return "", false
}
