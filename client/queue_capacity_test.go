package client

import (
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func TestWatchdogReplacesTheCallMapAfterABacklog(t *testing.T) {
	calls := map[clientproto.CorrelationID]pendingCall{}
	s := &session{calls: calls, peakCallCount: 10_000}
	s.checkLiveness()
	if isReplaced := reflect.ValueOf(s.calls).Pointer() != reflect.ValueOf(calls).Pointer(); !isReplaced || s.peakCallCount != 0 {
		t.Errorf("isReplaced is %t and peakCallCount is %d, expected true and 0", isReplaced, s.peakCallCount)
	}
}
