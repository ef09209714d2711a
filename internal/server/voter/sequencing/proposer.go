package sequencing

import (
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// proposer encodes the drafts of one term in parallel, and proposes them in order. That keeps
// compression, hashing and the writes to the other voters off the sequencing goroutine.
// The sequencer's window bounds its goroutines and their memory.
type proposer struct {
	config *Config
	// rejected is notified when rejectedCount rises.
	rejected      notify.Signal
	rejectedCount atomic.Int64
	// lastTip receives the tip of the newest draft, once that was proposed or rejected.
	lastTip chan event.Tip
}

func newProposer(config *Config, rejected notify.Signal, tip event.Tip) *proposer {
	p := &proposer{config: config, rejected: rejected, lastTip: make(chan event.Tip, 1)}
	p.lastTip <- tip
	return p
}

func (p *proposer) startProposal(draft *event.Draft) {
	previousTip, ownTip := p.lastTip, make(chan event.Tip, 1)
	p.lastTip = ownTip
	go func() {
		encoded := draft.Encode(p.config.Codec)
		batch := encoded.AttachTo(<-previousTip)
		if p.hasRejection() || !p.config.Propose(batch) {
			p.rejectedCount.Add(1)
			p.rejected.Notify()
		}
		ownTip <- batch.Tip()
	}()
}

func (p *proposer) hasRejection() bool { return p.rejectedCount.Load() > 0 }

// finishProposals waits for all drafts, and returns how many of the newest entered no log.
func (p *proposer) finishProposals() (rejectedCount int) {
	<-p.lastTip
	return int(p.rejectedCount.Load())
}
