package sequencing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestMissingPredecessorNeedsConfirmedLeadership(t *testing.T) {
	for _, test := range []struct {
		name                       string
		hasLostQuorum, isReelected bool
		expected                   error
	}{
		{name: "healthy", expected: problem.PredecessorMissing},
		{name: "isolated", hasLostQuorum: true, expected: problem.NoQuorum},
		{name: "confirmed in a later term", hasLostQuorum: true, isReelected: true, expected: problem.NotLeader},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				voter, startTime := newLeader(t, vfs.NewMemory()), time.Now()
				voter.runLocked(func() { voter.hasLostQuorum = test.hasLostQuorum })
				result := voter.startAppend("payment", "order")
				if test.isReelected {
					time.Sleep(service.DefaultTimeout - 125*time.Millisecond)
					voter.becomeLeader()
				}
				voter.requireError(result, test.expected)
				if elapsed := time.Since(startTime); elapsed > service.DefaultTimeout {
					t.Errorf("the reply took %v, expected at most %v", elapsed, service.DefaultTimeout)
				}
			})
		})
	}
}
