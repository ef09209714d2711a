package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// pacedBody fails a body that arrives too slowly, without bounding the time of a long upload.
// Only time spent in Read counts, so back-pressure from the log does not count toward the timeout.
type pacedBody struct {
	body       io.Reader
	controller *http.ResponseController
	// memory covers, during each Read, the result of getHeldBytes. The handler releases it.
	memory       budget.Reservation
	getHeldBytes func(totalBytes int) int
	totalBytes   int
	// byteCount and elapsed cover the reads since the last resetTimeout.
	byteCount int
	elapsed   time.Duration
}

// newPacedBody takes a function that returns the handler's memory use after totalBytes of the body.
func newPacedBody(response http.ResponseWriter, request *http.Request, getHeldBytes func(totalBytes int) int) *pacedBody {
	return &pacedBody{body: request.Body, controller: http.NewResponseController(response), memory: newMemoryReservation(request.Context()), getHeldBytes: getHeldBytes}
}

func (b *pacedBody) reserveMemory() bool { return b.memory.Resize(b.getHeldBytes(b.totalBytes)) }

func (b *pacedBody) Read(buffer []byte) (int, error) {
	if !b.reserveMemory() {
		return 0, budget.ErrMemoryExhausted
	}
	start := time.Now()
	_ = b.controller.SetReadDeadline(start.Add(readTimeout - b.elapsed)) // A closed connection fails the read.
	count, err := b.body.Read(buffer)
	b.totalBytes += count
	b.elapsed += time.Since(start)
	if b.byteCount += count; b.byteCount >= minReadProgressBytes {
		b.resetTimeout()
	}
	return count, err
}

func (b *pacedBody) resetTimeout() { b.byteCount, b.elapsed = 0, 0 }

// checkContentEncoding keeps compressed bytes from being stored as if they were the event.
func checkContentEncoding(header http.Header) error {
	for _, encoding := range header["Content-Encoding"] {
		if !strings.EqualFold(encoding, "identity") {
			return problem.Errorf(problem.InvalidRequest, "Content-Encoding %.100q is not supported; send the body unencoded", encoding)
		}
	}
	return nil
}

func newBodyError(cause error) *problem.Error {
	// The memory budget and authorizedBody give their own codes.
	if refusal, ok := errors.AsType[*problem.Error](cause); ok {
		return refusal
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		cause = fmt.Errorf("less than %d bytes arrived in %s", minReadProgressBytes, readTimeout)
	}
	return &problem.Error{Code: problem.InvalidRequest, Detail: fmt.Sprintf("the request body is incomplete: %v; send it again", cause)}
}

// readEventBody returns the whole body or an error, never a prefix.
func readEventBody(response http.ResponseWriter, request *http.Request) (data []byte, err error) {
	switch length := request.ContentLength; {
	case length > event.MaxEventBytes:
		return nil, problem.Errorf(problem.TooLarge, "the event has %d bytes and the limit is %d; send a smaller event", length, event.MaxEventBytes)
	case length >= 0 && length <= minReadProgressBytes:
		data = make([]byte, length)
		_, err = io.ReadFull(request.Body, data)
	default:
		// The buffer grows with the bytes that arrive, so Content-Length alone reserves no memory.
		body := newPacedBody(response, request, func(totalBytes int) int { return totalBytes * 3 / 2 })
		defer body.memory.Release()
		data, err = io.ReadAll(io.LimitReader(body, event.MaxEventBytes+1))
		extendWriteDeadline(response)
	}
	if err != nil {
		return nil, newBodyError(err)
	}
	if len(data) > event.MaxEventBytes {
		return nil, problem.Errorf(problem.TooLarge, "the event exceeds the limit of %d bytes; send a smaller event", event.MaxEventBytes)
	}
	return data, nil
}

// discardBody follows a complete error response. If the connection closed with much of the body
// unread, a client that reads only after it has written would see a reset in place of the error.
func discardBody(response http.ResponseWriter, request *http.Request) {
	if http.NewResponseController(response).Flush() == nil {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes) // The read deadline bounds the time.
	}
}
