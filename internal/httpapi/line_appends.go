package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/problem"
)

var (
	errUploadInterrupted = &problem.Error{Code: problem.NoQuorum, Detail: shutdownDetail}
	errTooManyResults    = &problem.Error{Code: problem.TooLarge, Detail: "the request has too many lines; send this line and the following ones in another request"}
)

// serveLineAppends stores lines as they arrive, but answers only after the whole body. Answering
// earlier would deadlock with a client that reads only after it has written.
func (h *handler) serveLineAppends(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	if err := checkContentEncoding(request.Header); err != nil {
		return err
	}
	body := newPacedBody(response, request)
	lines := lineReader{reader: bufio.NewReaderSize(body, minReadProgressBytes)}
	pipeline := newLinePipeline(h.backend)
	for line := lines.readLine(); line != nil; line = lines.readLine() {
		body.resetTimeout()
		if pipeline.results.isFull() {
			pipeline.addRefusal(errTooManyResults)
		} else if h.serving.Err() != nil {
			pipeline.addRefusal(errUploadInterrupted)
		} else if decoded, err := decodeLine(line); err != nil {
			pipeline.addRefusal(problem.Convert(err, problem.InvalidRequest))
		} else {
			pipeline.addAppend(decoded)
		}
	}
	pipeline.collectResults(0)
	if isComplete := errors.Is(lines.err, io.EOF); pipeline.results.isEmpty() && isComplete {
		return problem.Errorf(problem.InvalidRequest, "the body has no lines; write each append as %s", lineSyntax)
	} else if pipeline.results.isEmpty() {
		return newBodyError(lines.err)
	} else if !isComplete {
		// Earlier lines may be stored, so the request as a whole cannot be reported as refused.
		pipeline.results.addResult(appendResult{failure: newBodyError(lines.err)})
	}
	response.Header().Set("Content-Type", "application/x-ndjson")
	_ = writeChunks(response, pipeline.results.writeLines) // A failed write closes the connection.
	return nil
}
