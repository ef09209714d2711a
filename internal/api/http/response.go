package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	retryAfterSeconds  = "1"
	problemContentType = "application/problem+json"
)

// jsonContentType is shared by all responses, to save an allocation for each append.
var jsonContentType = []string{"application/json"}

var statusCodes = map[problem.Code]int{
	problem.InvalidRequest:     http.StatusBadRequest,
	problem.TooLarge:           http.StatusRequestEntityTooLarge,
	problem.Unauthenticated:    http.StatusUnauthorized,
	problem.Forbidden:          http.StatusForbidden,
	problem.NotFound:           http.StatusNotFound,
	problem.PredecessorMissing: http.StatusPreconditionFailed,
	problem.HistoryMismatch:    http.StatusConflict,
	problem.VersionConflict:    http.StatusPreconditionFailed,
	problem.RequestIDConflict:  http.StatusUnprocessableEntity,
	problem.Overloaded:         http.StatusTooManyRequests,
	problem.NoQuorum:           http.StatusServiceUnavailable,
	problem.Lagging:            http.StatusServiceUnavailable,
	problem.OutcomeUnknown:     http.StatusGatewayTimeout,
	problem.StorageFull:        http.StatusInsufficientStorage,
}

func getStatusCode(code problem.Code) int {
	return cmp.Or(statusCodes[code], http.StatusInternalServerError)
}

// getRemedyField returns the header field that accompanies statusCode, or empty strings.
func getRemedyField(statusCode int) (name, value string) {
	switch statusCode {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return "Retry-After", retryAfterSeconds
	case http.StatusUnauthorized:
		return "WWW-Authenticate", "Bearer"
	}
	return "", ""
}

func writeProblem(response http.ResponseWriter, request *http.Request, statusCode int, failure *problem.Error) {
	response.Header().Set("Content-Type", problemContentType)
	if name, value := getRemedyField(statusCode); name != "" {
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

func writeDocument(response http.ResponseWriter, document any) error {
	body, err := json.Marshal(document)
	if err == nil {
		writeJSON(response, http.StatusOK, append(body, '\n'))
	}
	return err
}

func extendWriteDeadline(response http.ResponseWriter) {
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(writeTimeout))
}
