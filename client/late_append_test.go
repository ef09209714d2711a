package client

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func TestUnknownOutcomesMoveAppendsOnceAndToNoVoter(t *testing.T) {
	for otherRole, expectedMoveCount := range map[Role]int{service.RoleGateway: 1, service.RoleVoter: 0} {
		pool := newSessionPool(&serverSet{servers: []server{
			{address: "a", role: service.RoleGateway}, {address: "b", role: otherRole}, {address: "c", role: otherRole},
		}}, &view{})
		moveCount := 0
		for range 3 {
			// An outstanding call keeps a retired session from closing its connection.
			used := &session{address: pool.servers.listCandidates(service.RoleGateway)[0].address, role: service.RoleGateway}
			used.calls = map[clientproto.CorrelationID]pendingCall{1: {}}
			pool.appendSession.Store(used)
			if pool.reportError(used, ErrOutcomeUnknown); !used.isUsable() {
				moveCount++
			}
		}
		if moveCount != expectedMoveCount {
			t.Errorf("beside servers of the role %s, appends moved %d times, expected %d", otherRole, moveCount, expectedMoveCount)
		}
	}
}
