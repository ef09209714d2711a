package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const problemContentType = "application/problem+json"

// jsonContentType is shared by all responses, to save an allocation for each append.
var jsonContentType = []string{"application/json"}

var statusCodes = map[problem.Code]int{
	problem.InvalidRequest:     http.StatusBadRequest,
	problem.TooLarge:           http.StatusRequestEntityTooLarge,
	problem.Unauthenticated:    http.StatusUnauthorized,
	problem.Forbidden:          http.StatusForbidden,
	problem.NotFound:           http.StatusNotFound,
	problem.PredecessorMissing: http.StatusPreconditionFailed,
	problem.Trimmed:            http.StatusGone,
	problem.HistoryMismatch:    http.StatusConflict,
	problem.VersionConflict:    http.StatusPreconditionFailed,
	problem.Fenced:             http.StatusConflict,
	problem.RequestIDConflict:  http.StatusUnprocessableEntity,
	problem.Overloaded:         http.StatusTooManyRequests,
	problem.QuotaExceeded:      http.StatusTooManyRequests,
	problem.NoQuorum:           http.StatusServiceUnavailable,
	problem.Superseded:         http.StatusServiceUnavailable,
	problem.Lagging:            http.StatusServiceUnavailable,
	problem.OutcomeUnknown:     http.StatusGatewayTimeout,
	problem.StorageFull:        http.StatusInsufficientStorage,
}

func getStatusCode(code problem.Code) int {
	return cmp.Or(statusCodes[code], http.StatusInternalServerError)
}

// getRemedyField returns the header field that accompanies statusCode, or empty strings.
func getRemedyField(statusCode int, failure *problem.Error) (name, value string) {
	switch statusCode {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return "Retry-After", strconv.Itoa(max(1, int((failure.RetryDelay+time.Second-1)/time.Second)))
	case http.StatusUnauthorized:
		return "WWW-Authenticate", "Bearer"
	}
	return "", ""
}

func writeProblem(response http.ResponseWriter, request *http.Request, statusCode int, failure *problem.Error) {
	response.Header().Set("Content-Type", problemContentType)
	if name, value := getRemedyField(statusCode, failure); name != "" {
		response.Header().Set(name, value)
	}
	if statusCode == http.StatusUnauthorized {
		response.Header().Set("Connection", "close")
	}
	mayPrecedeBody := statusCode <= http.StatusRequestEntityTooLarge || failure == budget.ErrMemoryExhausted
	if hasLargeBody := request.ContentLength < 0 || request.ContentLength > minReadProgressBytes; hasLargeBody && mayPrecedeBody {
		response.Header().Set("Connection", "close")
		defer discardBody(response, request)
	}
	body := appendProblem(nil, statusCode, failure)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.WriteHeader(statusCode)
	_, _ = response.Write(body) // A failed write closes the connection.
}

func writeJSON(response http.ResponseWriter, statusCode int, body []byte) {
	response.Header()["Content-Type"] = jsonContentType
	response.WriteHeader(statusCode)
	_, _ = response.Write(body) // A failed write closes the connection.
}

func (h *handler) writeDocument(response http.ResponseWriter, request *http.Request, document any) error {
	return writeEncodedDocument(response, request, func(memory *budget.Reservation) ([]byte, error) { return h.backend.EncodeDocument(memory, document) })
}

// writeQueryResult is writeDocument for the result of query, whose context has the request's timeout.
func (h *handler) writeQueryResult(response http.ResponseWriter, request *http.Request, query func(context.Context) (any, error)) error {
	ctx, cancel := newBackendContext(request)
	defer cancel()
	document, err := query(ctx)
	if err != nil {
		return err
	}
	return h.writeDocument(response, request, document)
}

// writeList is writeDocument for the result of buildList, which waits for a slot until ctx ends.
func (h *handler) writeList(ctx context.Context, response http.ResponseWriter, request *http.Request, slots budget.DecoderSlots, buildList func() (any, error)) error {
	return writeEncodedDocument(response, request, func(memory *budget.Reservation) ([]byte, error) {
		return h.backend.EncodeList(ctx, slots, memory, buildList)
	})
}

// writeEncodedDocument keeps the reservation that encode has made until the body is sent.
func writeEncodedDocument(response http.ResponseWriter, request *http.Request, encode func(*budget.Reservation) ([]byte, error)) error {
	memory := newMemoryReservation(request.Context())
	defer memory.Release()
	body, err := encode(&memory)
	if err != nil {
		return err
	}
	response.Header()["Content-Type"] = jsonContentType
	for chunk := range slices.Chunk(body, maxWriteBytes) {
		if _, err := response.Write(chunk); err != nil {
			break // A failed write closes the connection.
		}
		memory.Renew()
	}
	return nil
}

func extendWriteDeadline(response http.ResponseWriter) {
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(writeTimeout))
}
