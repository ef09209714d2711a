package sim

import (
	"bytes"
	"fmt"
	"path"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/forward"
)

const appendTimeout = 3 * time.Second

// appendCall is a producer's view of one attempt.
type appendCall struct {
	forward.Outcome
	isDone bool
}

func (call *appendCall) hasCode(code problem.Code) bool {
	return call.Problem != nil && call.Problem.Code == code
}

// buildOperation gives equal request IDs equal content, so that a second call is a retry.
func (s *script) buildOperation(requestID, after string) forward.Operation {
	request, err := event.NewAppend(requestID, after, event.Event{Data: formatEventData(requestID)})
	s.checker.requireSuccess(err)
	return forward.Operation{Kind: forward.KindAppend, Append: request}
}

func formatEventData(requestID string) []byte { return []byte("<" + requestID + ">") }

func (s *script) submitAppend(gateway *uplink, requestID, after string) *appendCall {
	call, operation := &appendCall{}, s.buildOperation(requestID, after)
	observeOutcome := s.checker.observeAttempt(operation.Append)
	gateway.submitOperation(operation, appendTimeout, func(outcome forward.Outcome) {
		observeOutcome(outcome)
		call.Outcome, call.isDone = outcome, true
	})
	return call
}

func (s *script) waitForOutcome(call *appendCall) *appendCall {
	s.waitUntil("the append has an outcome", func() bool { return call.isDone })
	return call
}

// commitAppend appends through a gateway that knows the leader, and expects an acknowledgement.
func (s *script) commitAppend(requestID string) event.Receipt {
	s.t.Helper()
	gateway := s.gateways[0]
	s.waitUntil("the gateway knows a leader", func() bool { return gateway.forwarder.GetLeadership().HasQuorum })
	call := s.waitForOutcome(s.submitAppend(gateway, requestID, ""))
	if call.Problem != nil {
		s.t.Errorf("append %s failed: %v", requestID, call.Problem)
	}
	return call.Receipt
}

// commitAppends uses the request IDs prefix-0, prefix-1 and so on.
func (s *script) commitAppends(prefix string, count int) {
	s.t.Helper()
	for number := range count {
		s.commitAppend(fmt.Sprint(prefix, "-", number))
	}
}

// proposeAppend hands an append directly to leader, and lets it replicate as far as it can.
func (s *script) proposeAppend(leader *voter, requestID string) {
	operation := s.buildOperation(requestID, "")
	leader.serveRequest(forward.Request{Operation: operation, Timeout: appendTimeout}, s.checker.observeAttempt(operation.Append))
	s.runFor(settleDelay)
}

func (s *script) proposeAppends(leader *voter, prefix string, count int) {
	for number := range count {
		s.proposeAppend(leader, fmt.Sprint(prefix, "-", number))
	}
}

func (s *script) isCommitted(requestID string) bool {
	_, exists := s.checker.stored[requestID]
	return exists
}

// runUnderLoad runs schedule while random producers and readers use the cluster.
func (s *script) runUnderLoad(schedule func()) {
	load := s.startWorkload(10 * time.Millisecond)
	s.runFor(500 * time.Millisecond)
	schedule()
	load.isStopped = true
}

// findEvent returns the segment file that holds the event of requestID, or "".
func (v *voter) findEvent(requestID string) (filePath string, byteOffset int) {
	directory := path.Join(dataDirectory, voterstore.LogDirectoryName)
	names, err := v.disk.data.List(directory)
	v.cluster.checker.requireSuccess(err)
	for _, name := range names {
		if path.Ext(name) != ".seg" {
			continue
		}
		contents, err := vfs.ReadFile(v.disk.data, path.Join(directory, name))
		v.cluster.checker.requireSuccess(err)
		if index := bytes.Index(contents, formatEventData(requestID)); index >= 0 {
			return path.Join(directory, name), index
		}
	}
	return "", 0
}

func (v *voter) storesEvent(requestID string) bool {
	filePath, _ := v.findEvent(requestID)
	return filePath != ""
}

func (v *voter) corruptEvent(requestID string) {
	filePath, byteOffset := v.findEvent(requestID)
	v.flipBit(filePath, 8*int64(byteOffset))
}

// makeIneligible leaves v with damage that it knows of and cannot repair.
func (s *script) makeIneligible(v *voter) {
	v.disk.isRepairStalled = true
	v.corruptEvent("initial")
	s.waitUntil(v.name+" finds the damage", func() bool { return len(v.disk.store.ListDamage()) > 0 })
	s.runFor(2 * backgroundInterval)
}
