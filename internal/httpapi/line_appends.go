package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/problem"
)

// Bounds on the lines of one request that await their result.
const (
	maxPipelinedLines = 1024
	maxPipelinedBytes = 2 << 20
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
	var pipeline linePipeline
	for line := lines.readLine(); line != nil; line = lines.readLine() {
		body.resetTimeout()
		pipeline.addLine(h.startLine(line, pipeline.results.isFull()))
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

func (h *handler) startLine(line []byte, isResultLogFull bool) *pendingAppend {
	var failure *problem.Error
	if isResultLogFull {
		failure = errTooManyResults
	} else if h.serving.Err() != nil {
		failure = errUploadInterrupted
	} else if request, err := decodeLine(line); err != nil {
		failure = problem.Convert(err, problem.InvalidRequest)
	} else {
		return startAppend(h.backend.Appender, request)
	}
	return &pendingAppend{result: appendResult{failure: failure}}
}

// linePipeline holds a bounded window of lines in flight, and the results of the earlier ones.
type linePipeline struct {
	window      []*pendingAppend
	windowBytes int
	results     resultLog
}

// addLine blocks until the window has room for another line.
func (p *linePipeline) addLine(pending *pendingAppend) {
	p.window = append(p.window, pending)
	p.windowBytes += pending.size
	p.collectResults(maxPipelinedLines - 1)
}

// collectResults waits until the window holds at most lineCount lines and maxPipelinedBytes.
func (p *linePipeline) collectResults(lineCount int) {
	for len(p.window) > lineCount || p.windowBytes > maxPipelinedBytes {
		p.results.addResult(p.window[0].waitForResult())
		p.windowBytes -= p.window[0].size
		p.window = p.window[1:]
	}
}
