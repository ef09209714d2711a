package uplink

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/recycle"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/forward"
)

func TestMemoryOfAnAppendIsReusedOnlyWhenNothingCanReadIt(t *testing.T) {
	for name, test := range map[string]struct {
		localServer         *Server
		isSending, isReused bool
		outcome             forward.Outcome
	}{
		"stored":                     {isReused: true},
		"an earlier step is encoded": {isSending: true},
		"a local leader may read it": {localServer: new(Server)},
		"refused":                    {isReused: true, outcome: forward.Outcome{Problem: &problem.Error{Code: problem.Overloaded}}},
	} {
		driver, isReused := new(dispatcher), false
		driver.localServer, driver.steps.isSending = test.localServer, test.isSending
		// A pool may drop any buffer.
		for range 1000 {
			work, memory := new(deferredWork), recycle.GetBuffer(1)
			driver.addressBlocksLocked(clock.Now(), work)
			token := attemptToken{outcomeCompletion(func(forward.Outcome) {}), memory}
			work.effects.Results = []forward.Result[attemptToken]{{Token: token, Outcome: test.outcome}}
			work.flushAndComplete()
			isReused = isReused || recycle.GetBuffer(1) == memory
		}
		if isReused != test.isReused {
			t.Errorf("%s: the memory was reused: %t, expected %t", name, isReused, test.isReused)
		}
	}
}
