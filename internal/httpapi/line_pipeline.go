package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// Bounds on the lines of one request that await their result.
const (
	maxPipelinedLines = 1024
	maxPipelinedBytes = 2 << 20
)

// lineOverheadBytes approximates the bookkeeping of a line in the window.
const lineOverheadBytes = 256

type pendingLine struct {
	*pendingAppend
	// request is as the client wrote it, or zero for a line that was not decoded.
	request event.Append
	// isSuccessor is true if the line was sent behind another line of its chain.
	isSuccessor bool
}

// needsResend waits for the result, and reports whether the line was refused because of an earlier line.
func (l pendingLine) needsResend() bool {
	failure := l.waitForResult().failure
	return l.isSuccessor && failure != nil && failure.Code == problem.PredecessorMissing
}

// linePipeline keeps a bounded window of lines in flight, and stores them in order. The lines in
// flight form one chain, in which each also names the preceding one as its `after`.
type linePipeline struct {
	backend service.Backend
	// timeout applies to the next line.
	timeout time.Duration
	results resultLog
	// hasRefusedLine is true once a line was refused with its request ID left absent from the log.
	hasRefusedLine bool
	lastAbsentID   string

	window      []pendingLine
	windowBytes int
	// windowIDs holds the request IDs in window, which are distinct.
	windowIDs map[string]struct{}
	// last is the newest line of the chain, or zero if the next line starts a chain.
	last pendingLine
	// link is the position of last.
	link chain.Link
}

func newLinePipeline(backend service.Backend, timeout time.Duration) *linePipeline {
	return &linePipeline{backend: backend, timeout: timeout, windowIDs: make(map[string]struct{})}
}

func (p *linePipeline) getHeldBytes() int {
	return p.windowBytes + len(p.window)*lineOverheadBytes + cap(p.results.encoder.Buffer)
}

// addAppend blocks until the window has room for another line.
func (p *linePipeline) addAppend(request event.Append) {
	// A repeated request ID could become its own `after`. A finished line starts no successor,
	// because the leader may not know that it was refused, or may have forgotten its chain.
	_, isRepeat := p.windowIDs[request.RequestID]
	if isRepeat || !p.canExtendChain(request) || p.last.pendingAppend != nil && p.last.isDone.Load() {
		p.collectResults(0)
	}
	p.windowIDs[request.RequestID] = struct{}{}
	p.addLine(p.startLine(request))
}

// canExtendChain is false for a line with an `after` of its own, which cannot also name the preceding line.
func (p *linePipeline) canExtendChain(request event.Append) bool {
	return request.After == "" || request.After == p.last.request.RequestID
}

func (p *linePipeline) addRefusal(failure *problem.Error) {
	p.addLine(newRefusedLine(event.Append{}, failure))
}

func newRefusedLine(request event.Append, failure *problem.Error) pendingLine {
	return pendingLine{pendingAppend: &pendingAppend{result: appendResult{failure: failure}}, request: request}
}

func (p *linePipeline) startLine(request event.Append) pendingLine {
	chained, isSuccessor := request, p.last.pendingAppend != nil
	switch {
	case isSuccessor:
		chained.After = cmp.Or(request.After, p.last.request.RequestID)
		p.link.Sequence++
	case p.hasRefusedLine && request.After != "" && p.isAbsent(request.After) && p.isAbsent(request.RequestID):
		// The leader would wait until the deadline for what is probably a refused line.
		detail := fmt.Sprintf("after names request ID %q, which is not in the log; append that request first", request.After)
		return newRefusedLine(request, &problem.Error{Code: problem.PredecessorMissing, Detail: detail})
	default:
		p.link = chain.Link{ChainID: chain.NewID(), SkipsConflict: true}
	}
	p.lastAbsentID = ""
	p.last = pendingLine{startAppend(p.backend.Appender, chained, p.link, time.Now().Add(p.timeout)), request, isSuccessor}
	return p.last
}

// isAbsent needs one lookup for each of a series of lines that name the preceding one.
func (p *linePipeline) isAbsent(requestID string) bool {
	if requestID == p.lastAbsentID {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), service.DefaultTimeout)
	defer cancel()
	if _, err := p.backend.FindRequest(ctx, requestID); errors.Is(err, problem.NotFound) {
		p.lastAbsentID = requestID
	}
	return requestID == p.lastAbsentID
}

func (p *linePipeline) addLine(line pendingLine) {
	p.window = append(p.window, line)
	p.windowBytes += line.request.Size()
	p.collectResults(maxPipelinedLines - 1)
}

// collectResults waits until the window holds at most lineCount lines and maxPipelinedBytes.
func (p *linePipeline) collectResults(lineCount int) {
	for len(p.window) > lineCount || p.windowBytes > maxPipelinedBytes {
		if p.window[0].needsResend() {
			// resendLines may leave lines for a later call, and no new line may overtake those.
			lineCount = 0
			p.resendLines()
		}
		oldest := p.window[0]
		p.window[0], p.window = pendingLine{}, p.window[1:]
		p.windowBytes -= oldest.request.Size()
		delete(p.windowIDs, oldest.request.RequestID)
		if oldest.pendingAppend == p.last.pendingAppend {
			p.last = pendingLine{}
		}
		result := oldest.waitForResult()
		if failure := result.failure; failure != nil && failure.Code != problem.OutcomeUnknown && failure.Code != problem.RequestIDConflict {
			p.hasRefusedLine = true
		}
		p.results.addResult(result)
	}
}

// resendLines chains the successors of a failed line anew, so that it does not fail them too.
func (p *linePipeline) resendLines() {
	// A line in flight from the old chain could otherwise be stored in the middle of the new one.
	for _, line := range p.window {
		line.waitForResult()
	}
	p.last = pendingLine{}
	for i, line := range p.window {
		if !line.needsResend() {
			continue
		}
		if p.last.pendingAppend != nil && !p.canExtendChain(line.request) {
			return
		}
		p.window[i] = p.startLine(line.request)
	}
}
