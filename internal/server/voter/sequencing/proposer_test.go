package sequencing

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestProposerKeepsTheOrderOfDraftsAndStopsAtARejection(t *testing.T) {
	const draftCount, acceptedCount = 20, 15
	var logPosition event.LogPosition
	proposer := newProposer(&Config{Codec: event.CodecZstd, GetFeatureLevel: func() wire.FeatureLevel { return wire.MaxFeatureLevel }, Propose: func(batch event.Batch) bool {
		if !batch.Follows(logPosition) || batch.CommitIndex() != logPosition.Index {
			t.Errorf("draft %d was proposed as batch %d after batch %d", batch.CommitIndex(), batch.Index(), logPosition.Index)
		}
		if logPosition.Index == acceptedCount {
			return false
		}
		logPosition = batch.LogPosition()
		return true
	}}, notify.NewSignal(), event.LogPosition{})
	// Earlier drafts are larger, so their encoding ends later.
	for index := range event.Index(draftCount) {
		request := event.Append{RequestID: "a", EventCount: 1, Payload: make([]byte, event.MaxAppendBytes>>index)}
		proposer.startProposal(&event.UnencodedBatch{CommitIndex: index, Appends: []event.Append{request}})
	}
	if actual := proposer.finishProposals(); actual != draftCount-acceptedCount {
		t.Errorf("%d drafts were rejected, expected %d", actual, draftCount-acceptedCount)
	}
}

// Otherwise the successor would be resent without the knowledge that its predecessor has committed.
func TestChainLearnsOfAnEndedTermAfterItsAcknowledgements(t *testing.T) {
	voter := newLeader(t, vfs.NewMemory())
	deadline, results := time.Now().Add(service.DefaultTimeout), make(chan appendResult, 2)
	committed, successorSent := make(chan struct{}), make(chan struct{})
	voter.AppendInChain(newAppend("a", ""), chain.Position{ChainID: 1}, deadline, func(_ event.Receipt, err error) {
		close(committed)
		<-successorSent
		results <- appendResult{err: err}
	})
	<-committed
	voter.ApplyControl(node.Control{Kind: node.ControlStepDown})
	voter.AppendInChain(newAppend("b", "a"), chain.Position{ChainID: 1, Sequence: 1}, deadline, func(_ event.Receipt, err error) {
		results <- appendResult{err: err}
	})
	close(successorSent)
	voter.requireError(results, nil)
	voter.requireError(results, problem.NotLeader)
}
