package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

func getLineBytes(request *event.Append, statedIDs []string) int {
	return request.Size() + len(statedIDs)*event.MaxRequestIDBytes
}

// errPredecessorLineFailed names no request ID, so that a run of such results takes no memory.
var errPredecessorLineFailed = &problem.Error{
	Code: problem.PredecessorMissing, Detail: "after names an earlier line of this request, and that line got no receipt; resolve its problem first",
}

type pendingLine struct {
	*pendingAppend
	// request is as the client wrote it, or zero for a line from addRefusal.
	request event.Append
	// statedIDs holds the request IDs of a line that was refused without a request.
	statedIDs []string
	// hasDependent is true if the next line may name this one in `after`. A conflict then ends the chain.
	hasDependent bool
	// isSuccessor is true if the line was sent behind another line of its chain.
	isSuccessor bool
}

// linePipeline keeps a bounded window of lines in flight, and stores them in order. The lines in
// flight form one chain, in which each also names the preceding one as its `after`.
//
// A line whose own `after` names an earlier line is stored only if that line gets a receipt. The leader
// sees only that the request ID is in the log, where another writer may have put it. So either
// both lines are in a chain that any failure of the first ends, or the second waits for the first's result.
type linePipeline struct {
	backend service.Backend
	caller  caller
	// checkAccess fails once the upload's token has ended or the member is shutting down.
	checkAccess func() *problem.Error
	// timeout applies to the next line.
	timeout time.Duration
	results resultLog
	// hasReachedLimit keeps isFull true when failedIDs shrinks.
	hasReachedLimit bool
	// hasRefusedLine is true once a line was refused with its request ID left absent from the log.
	hasRefusedLine bool
	lastAbsentID   string
	// failedIDs covers the lines that have left the window.
	failedIDs failedIDs
	// recentIDs includes the lines in the window.
	recentIDs recentIDs
	// hasDependentLine is true once a line had an `after`.
	hasDependentLine bool
	// collectedCount counts the lines that have left the window since the last resend.
	collectedCount int
	// throttledSince is the time of the first resend for the quota since a line has passed it, or zero.
	throttledSince time.Time
	// quota is nil until a line has one. It is then the token's, with the upload's SenderID.
	quota *event.TokenQuota

	window      []pendingLine
	windowBytes int
	// windowIDs holds the request IDs in window, which are distinct.
	windowIDs map[string]struct{}
	// last is the newest line of the chain, or zero if the next line starts a chain.
	last pendingLine
	// position is the position of last.
	position chain.Position
}

func newLinePipeline(backend service.Backend, client caller, checkAccess func() *problem.Error, timeout time.Duration) *linePipeline {
	return &linePipeline{backend: backend, caller: client, checkAccess: checkAccess, timeout: timeout, failedIDs: failedIDs{}, windowIDs: make(map[string]struct{})}
}

func (p *linePipeline) getHeldBytes() int {
	return p.windowBytes + len(p.window)*lineOverheadBytes + cap(p.results.encoder.Buffer) + p.failedIDs.getByteCount() + p.recentIDs.getByteCount()
}

// isFull reports whether all further lines must be refused. Their request IDs are not recorded.
func (p *linePipeline) isFull() bool {
	p.hasReachedLimit = p.hasReachedLimit || p.results.isFull() || p.failedIDs.getByteCount() >= maxResultLogBytes
	return p.hasReachedLimit
}

// addAppend blocks until the window has room for another line.
func (p *linePipeline) addAppend(line *decodedLine, hasDependent bool) {
	request := line.request
	if failure := p.checkDependencies(line); failure != nil {
		p.addRefusal(failure, request.RequestID)
		return
	}
	p.recentIDs.add(request.RequestID)
	// A repeated request ID could become its own `after`. A finished line starts no successor,
	// because the leader may not know that it was refused, or may have forgotten its chain.
	_, isRepeat := p.windowIDs[request.RequestID]
	if isRepeat || !p.canExtendChain(request) || p.last.pendingAppend != nil && p.last.isDone.Load() {
		p.collectResults(0)
	}
	p.windowIDs[request.RequestID] = struct{}{}
	p.addLine(p.startLine(request, hasDependent))
}

// canExtendChain is false for a line with an `after` of its own, which cannot also name the preceding line.
// It is also false if the line depends on one whose conflict the leader would skip.
func (p *linePipeline) canExtendChain(request event.Append) bool {
	return request.After == "" || request.After == p.last.request.RequestID && p.last.hasDependent
}

func (p *linePipeline) addRefusal(failure *problem.Error, statedIDs ...string) {
	// A later `after` must refer to this line, and not to one with the same request ID in the chain.
	if slices.Contains(statedIDs, p.last.request.RequestID) {
		p.collectResults(0)
	}
	for _, requestID := range statedIDs {
		p.recentIDs.add(requestID)
	}
	line := newRefusedLine(event.Append{}, failure)
	line.statedIDs = statedIDs
	p.addLine(line)
}

func newRefusedLine(request event.Append, failure *problem.Error) pendingLine {
	return pendingLine{pendingAppend: &pendingAppend{result: appendResult{failure: failure}}, request: request}
}

func (p *linePipeline) startLine(request event.Append, hasDependent bool) pendingLine {
	chained, isSuccessor := request, p.last.pendingAppend != nil
	switch {
	case isSuccessor:
	case p.failedIDs.contains(request.After):
		return newRefusedLine(request, errPredecessorLineFailed)
	case p.hasRefusedLine && request.After != "" && p.isAbsent(request.After) && p.isAbsent(request.RequestID):
		// The leader would wait until the deadline for what is probably a refused line.
		detail := fmt.Sprintf("after names request ID %q, which is not in the log; append that request first", request.After)
		return newRefusedLine(request, &problem.Error{Code: problem.PredecessorMissing, Detail: detail})
	}
	// This follows every wait of the line.
	if failure := p.checkAccess(); failure != nil {
		return newRefusedLine(request, failure)
	}
	if isSuccessor {
		chained.After = cmp.Or(request.After, p.last.request.RequestID)
		p.position.Sequence++
	} else {
		p.position = chain.Position{ChainID: chain.NewID()}
	}
	if request.Quota != nil && p.quota == nil {
		p.quota = new(*request.Quota)
		p.quota.SenderID = chain.NewID()
	}
	chained.Quota = p.quota
	p.lastAbsentID, p.position.SkipsConflict = "", !hasDependent
	pending := startAppend(p.backend.Appender, p.caller.identify(chained), p.position, time.Now().Add(p.timeout))
	p.last = pendingLine{pendingAppend: pending, request: request, hasDependent: hasDependent, isSuccessor: isSuccessor}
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
	p.windowBytes += getLineBytes(&line.request, line.statedIDs)
	p.collectResults(maxPipelinedLines - 1)
}

// collectResults waits until the window holds at most lineCount lines and maxPipelinedBytes.
func (p *linePipeline) collectResults(lineCount int) {
	for len(p.window) > lineCount || p.windowBytes > maxPipelinedBytes {
		for p.needsResend(p.window[0]) {
			// resendLines may leave lines for a later call, and no new line may overtake those.
			lineCount = 0
			p.resendLines()
		}
		oldest := p.window[0]
		p.window[0], p.window = pendingLine{}, p.window[1:]
		p.windowBytes -= getLineBytes(&oldest.request, oldest.statedIDs)
		delete(p.windowIDs, oldest.request.RequestID)
		if oldest.pendingAppend == p.last.pendingAppend {
			p.last = pendingLine{}
		}
		result := oldest.waitForResult()
		if result.failure == nil || result.failure.Code == problem.RequestIDConflict || result.failure.Code == problem.VersionConflict {
			p.throttledSince = time.Time{}
		}
		if failure := result.failure; failure != nil && failure.Code != problem.OutcomeUnknown && failure.Code != problem.RequestIDConflict {
			p.hasRefusedLine = true
		}
		if oldest.request.RequestID != "" {
			p.failedIDs.recordResult(oldest.request.RequestID, result.failure != nil)
		}
		for _, requestID := range oldest.statedIDs {
			p.failedIDs.recordResult(requestID, true)
		}
		p.collectedCount++
		p.results.addResult(result)
	}
}

// needsResend waits for the result, and reports whether the line was refused because of an earlier line, or must wait longer for its quota.
func (p *linePipeline) needsResend(line pendingLine) bool {
	switch failure := line.waitForResult().failure; {
	case failure == nil:
		return false
	case failure.Code == problem.QuotaExceeded:
		return (p.throttledSince.IsZero() || time.Since(p.throttledSince) < maxQuotaWait) && p.checkAccess() == nil && !p.caller.isGone()
	default:
		return line.isSuccessor && failure.Code == problem.PredecessorMissing
	}
}

// resendLines chains the successors of a failed line anew, so that it does not fail them too.
func (p *linePipeline) resendLines() {
	// A line in flight from the old chain could otherwise be stored in the middle of the new one.
	for _, line := range p.window {
		line.waitForResult()
	}
	if failure := p.window[0].waitForResult().failure; failure.Code == problem.QuotaExceeded {
		p.throttledSince = cmp.Or(p.throttledSince, time.Now())
		time.Sleep(min(failure.RetryDelay, maxQuotaRetryDelay))
	}
	// The limit follows the progress, or each of many failed lines would cause a resend of the whole window.
	lineCount := min(len(p.window), max(minResentLines, 2*p.collectedCount))
	p.last, p.collectedCount = pendingLine{}, 0
	for i, line := range p.window[:lineCount] {
		if !p.needsResend(line) {
			continue
		}
		// failedIDs lacks the results of the lines before i.
		if i > 0 && !p.canExtendChain(line.request) {
			return
		}
		p.window[i] = p.startLine(line.request, line.hasDependent)
	}
}
