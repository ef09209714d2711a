package sequencing

import (
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// proposer encodes the drafts of one term in parallel, and proposes them in order. That keeps
// compression, hashing and the writes to the other voters off the sequencing goroutine.
// The sequencer's window bounds its goroutines and their memory.
type proposer struct {
	config *Config
	// rejected is notified when rejectedCount rises.
	rejected      notify.Signal
	rejectedCount atomic.Int64
	// lastLogPosition receives the log position of the newest draft, once that was proposed or rejected.
	lastLogPosition chan event.LogPosition
}

func newProposer(config *Config, rejected notify.Signal, logPosition event.LogPosition) *proposer {
	p := &proposer{config: config, rejected: rejected, lastLogPosition: make(chan event.LogPosition, 1)}
	p.lastLogPosition <- logPosition
	return p
}

func (p *proposer) startProposal(draft *event.UnencodedBatch) {
	previousLogPosition, ownLogPosition := p.lastLogPosition, make(chan event.LogPosition, 1)
	p.lastLogPosition = ownLogPosition
	if p.config.GetFeatureLevel() >= wire.FeatureLevel4 {
		draft.FindPartitionCount = p.config.FindPartitionCount
		if len(draft.Appends) > 0 && p.config.EstimateLatestTime != nil {
			draft.LatestTime = p.config.EstimateLatestTime(draft.Timestamp)
		}
	}
	go func() {
		encoded := draft.Encode(p.config.Codec)
		batch := encoded.AttachTo(<-previousLogPosition)
		if p.hasRejection() || !p.config.Propose(batch) {
			p.rejectedCount.Add(1)
			p.rejected.Notify()
		}
		ownLogPosition <- batch.LogPosition()
	}()
}

func (p *proposer) hasRejection() bool { return p.rejectedCount.Load() > 0 }

// finishProposals waits for all drafts, and returns how many of the newest entered no log.
func (p *proposer) finishProposals() (rejectedCount int) {
	<-p.lastLogPosition
	return int(p.rejectedCount.Load())
}
