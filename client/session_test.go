package client

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func TestAbandonedCallsFailInTheOrderOfTheirRequests(t *testing.T) {
	const callCount = 100
	s := &session{calls: make(map[clientproto.CorrelationID]pendingCall)}
	var failedIDs []clientproto.CorrelationID
	for id := range clientproto.CorrelationID(callCount) {
		s.calls[id] = pendingCall{handler: func(clientproto.Reply, error) { failedIDs = append(failedIDs, id) }}
	}
	s.abandonCalls()
	if len(failedIDs) != callCount || !slices.IsSorted(failedIDs) {
		t.Errorf("the calls failed in the order %v, expected all %d in ascending order", failedIDs, callCount)
	}
}
