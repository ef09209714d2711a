package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	errUploadInterrupted = &problem.Error{Code: problem.NoQuorum, Detail: shutdownDetail}
	errTooManyResults    = &problem.Error{Code: problem.TooLarge, Detail: "the request has too many lines; send this line and the following ones in another request"}
)

// serveLineAppends stores lines as they arrive, but answers only after the whole body. Answering
// earlier would deadlock with a client that reads only after it has written.
func (h *handler) serveLineAppends(response http.ResponseWriter, request *http.Request, query url.Values) error {
	if err := checkContentEncoding(request.Header); err != nil {
		return err
	}
	if err := h.checkAppendHistory(request.Context(), response, query, &event.Append{}); err != nil {
		return err
	}
	lines := lineReader{decoders: h.backend.Resources.LineDecoders}
	grant := auth.GetGrant(request.Context())
	pipeline := newLinePipeline(h.backend, getCaller(request), func() *problem.Error { return h.checkUploadAccess(grant) }, getTimeout(request.Context()))
	pipelineBytes := 0
	body := newPacedBody(response, request, func(int) int { return cap(lines.line) + lines.reader.Size() + pipelineBytes })
	defer body.memory.Release()
	bufferBytes := minReadProgressBytes
	if request.ContentLength < 0 || request.ContentLength > uploadBufferBytes {
		bufferBytes = uploadBufferBytes
	}
	lines.reader = bufio.NewReaderSize(body, bufferBytes)
	// Decoding and submitting take about the same time, so a group is submitted while the next is decoded.
	var submission sync.WaitGroup
	for group := lines.decodeGroup(); len(group) > 0; group = lines.decodeGroup() {
		body.resetTimeout()
		authorizeLines(grant, group)
		groupBytes := 0
		for i := range group {
			line := &group[i]
			if line.err == nil && line.request.IsConditional() {
				if err := h.checkAppendHistory(request.Context(), response, query, &line.request); err != nil {
					line.refuse(err)
				}
			}
			groupBytes += getLineBytes(&line.request, line.statedIDs) + lineOverheadBytes
		}
		// Without room for both, the decoded lines replace their text, which is at least as long.
		if pipelineBytes += groupBytes; !body.reserveMemory() {
			lines.line = nil
			body.reserveMemory() // A failure is reported by the next read.
		}
		submission.Wait()
		pipelineBytes = pipeline.getHeldBytes() + groupBytes
		submission.Go(func() { h.submitLines(pipeline, group) })
	}
	submission.Wait()
	lines.line, lines.reader = nil, nil // The reservation below covers neither.
	pipeline.collectResults(0)
	body.memory.Resize(pipeline.getHeldBytes() + selectBufferBytes(pipeline.results.countBytes())) // The results are sent even if they do not fit.
	if isComplete := errors.Is(lines.err, io.EOF); pipeline.results.isEmpty() && isComplete {
		return problem.Errorf(problem.InvalidRequest, "the body has no lines; write each append as %s", eventjson.AppendSyntax)
	} else if pipeline.results.isEmpty() {
		return newBodyError(lines.err)
	} else if !isComplete {
		// Earlier lines may be stored, so the request as a whole cannot be reported as refused.
		pipeline.results.addResult(appendResult{failure: newBodyError(lines.err)})
	}
	if errors.Is(lines.err, budget.ErrMemoryExhausted) {
		// A client that reads only after it has written would otherwise lose its results to a reset.
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes) // The read deadline bounds the time.
	}
	response.Header().Set("Content-Type", "application/x-ndjson")
	_ = writeChunks(response, nil, pipeline.results.countBytes(), pipeline.results.writeLines) // A failed write closes the connection.
	return nil
}

// checkUploadAccess repeats the authorization of lines, which may have waited for earlier lines or their quota since.
func (h *handler) checkUploadAccess(grant *auth.Grant) *problem.Error {
	if h.serving.Err() != nil {
		return errUploadInterrupted
	} else if err := grant.Authorize(auth.ScopeAppend); err != nil {
		return problem.Convert(err, problem.Unauthenticated)
	}
	return nil
}

func (h *handler) submitLines(pipeline *linePipeline, lines []decodedLine) {
	for i, line := range lines {
		pipeline.hasDependentLine = pipeline.hasDependentLine || line.request.After != ""
		switch {
		case pipeline.isFull():
			pipeline.addRefusal(errTooManyResults)
		case h.serving.Err() != nil:
			pipeline.addRefusal(errUploadInterrupted)
		case line.err != nil:
			pipeline.addRefusal(problem.Convert(line.err, problem.InvalidRequest), line.statedIDs...)
		case i+1 < len(lines):
			pipeline.addAppend(&lines[i], lines[i+1].request.After == line.request.RequestID)
		default:
			// The next line has not arrived. A wrong guess costs a commit or a resend.
			pipeline.addAppend(&lines[i], pipeline.hasDependentLine)
		}
	}
	// Only the first group can have been received before the authorization.
	pipeline.timeout = service.DefaultTimeout
}
