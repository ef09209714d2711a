package httpapi

import (
	"cmp"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// Bounds on the lines of one request that await their result.
const (
	maxPipelinedLines = 1024
	maxPipelinedBytes = 2 << 20
)

type pendingLine struct {
	*pendingAppend
	// request is as the client wrote it, and zero for a line that was refused here.
	request event.Append
}

// needsResend waits for the result, and reports whether the line was refused for a predecessor
// that the pipeline added, or for resentID, which is being sent again.
func (l pendingLine) needsResend(resentID string) bool {
	failure := l.waitForResult().failure
	return failure != nil && failure.Code == problem.PredecessorMissing && (l.request.After == "" || l.request.After == resentID)
}

// linePipeline keeps a bounded window of lines in flight, and stores them in order.
//
// Submitting in order is not enough: at the leader, an append whose request ID needs a disk
// lookup is overtaken by later ones. So each line names the preceding one in flight as its `after`.
type linePipeline struct {
	appender service.Appender
	results  resultLog

	window      []pendingLine
	windowBytes int
	// windowIDs holds the request IDs in window, which are distinct.
	windowIDs map[string]struct{}
	// lastID is the request ID of the newest line that may still be in flight, or empty.
	lastID string
}

func newLinePipeline(appender service.Appender) *linePipeline {
	return &linePipeline{appender: appender, windowIDs: make(map[string]struct{})}
}

// addAppend blocks until the window has room for another line.
func (p *linePipeline) addAppend(request event.Append) {
	// A line with an `after` of its own cannot also name the preceding line, and a repeated
	// request ID would lead its successor back to the earlier line. Both wait for all before them.
	if _, isRepeat := p.windowIDs[request.RequestID]; isRepeat || request.After != "" && request.After != p.lastID {
		p.collectResults(0)
	}
	p.windowIDs[request.RequestID] = struct{}{}
	p.addLine(p.startLine(request))
}

func (p *linePipeline) addRefusal(failure *problem.Error) {
	p.addLine(pendingLine{pendingAppend: &pendingAppend{result: appendResult{failure: failure}}})
}

func (p *linePipeline) startLine(request event.Append) pendingLine {
	chained := request
	chained.After, p.lastID = cmp.Or(request.After, p.lastID), request.RequestID
	return pendingLine{startAppend(p.appender, chained), request}
}

func (p *linePipeline) addLine(line pendingLine) {
	p.window = append(p.window, line)
	p.windowBytes += line.request.Size()
	p.collectResults(maxPipelinedLines - 1)
}

// collectResults waits until the window holds at most lineCount lines and maxPipelinedBytes.
func (p *linePipeline) collectResults(lineCount int) {
	for len(p.window) > lineCount || p.windowBytes > maxPipelinedBytes {
		if p.window[0].needsResend("") {
			p.resendLines()
		}
		oldest := p.window[0]
		p.window[0], p.window = pendingLine{}, p.window[1:]
		p.windowBytes -= oldest.request.Size()
		delete(p.windowIDs, oldest.request.RequestID)
		if oldest.request.RequestID == p.lastID {
			p.lastID = ""
		}
		p.results.addResult(oldest.waitForResult())
	}
}

// resendLines chains the successors of a failed line anew, so that it does not fail them too.
func (p *linePipeline) resendLines() {
	// A line in flight from the old chain could otherwise be stored in the middle of the new one.
	for _, line := range p.window {
		line.waitForResult()
	}
	p.lastID = ""
	for i, line := range p.window {
		if line.needsResend(p.lastID) {
			p.window[i] = p.startLine(line.request)
		}
	}
}
