package sequencing

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const backlogAppendBytes = backpressureBytes / 8

// measureAppendCall returns how long an append of the voter's own client blocks its caller.
func measureAppendCall(pipeline *Pipeline, index int) time.Duration {
	request := event.Append{RequestID: fmt.Sprint("backlog-", index), EventCount: 1, Payload: make([]byte, backlogAppendBytes)}
	startTime := time.Now()
	pipeline.ApplyBackpressure()
	pipeline.Append(request, startTime.Add(time.Minute), func(event.Receipt, error) {})
	return time.Since(startTime)
}

func TestAppendBlocksOnlyWhileTheInboxHasABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Without Run, nothing takes requests from the inbox.
		pipeline, err := New(Config{FS: vfs.NewMemory(), IndexDirectory: testDirectory, GetFeatureLevel: getMaxFeatureLevel})
		requireNoError(t, err)
		defer pipeline.index.Close()
		pipeline.ApplyControl(node.Control{Kind: node.ControlLead})
		const acceptedCount = backpressureBytes / backlogAppendBytes
		for index := range acceptedCount + 2 {
			var expected time.Duration
			if index >= acceptedCount {
				expected = backpressureDelay
			}
			if delay := measureAppendCall(pipeline, index); delay != expected {
				t.Errorf("append %d blocked for %s, expected %s", index, delay, expected)
			}
		}
		if takenCount := len(pipeline.inbox.requests.takeRequests(nil, maxStepRequests)); takenCount != acceptedCount+2 {
			t.Errorf("the inbox has %d requests, expected %d", takenCount, acceptedCount+2)
		}
		if delay := measureAppendCall(pipeline, acceptedCount+2); delay != 0 {
			t.Errorf("an append to the emptied inbox blocked for %s", delay)
		}
	})
}

func TestAppendsThatWaitInTheSequencerCauseNoBackpressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionPaused})
		for index := range 3 * backpressureBytes / backlogAppendBytes {
			synctest.Wait()
			if delay := measureAppendCall(voter.Pipeline, index); delay != 0 {
				t.Fatalf("append %d blocked for %s", index, delay)
			}
		}
	})
}
