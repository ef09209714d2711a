package sequencing

import (
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// applyRefusal returns the error of Config.GetAppendRefusal. Only the leader's counts, because another voter may know less.
func (p *Pipeline) applyRefusal(position chain.Position) error {
	if p.config.GetAppendRefusal == nil {
		return nil
	}
	refusal := p.config.GetAppendRefusal()
	switch {
	case refusal == nil:
	case !p.inbox.isLeader():
		return sequencer.ErrNotLeader
	case !position.IsZero():
		p.inbox.addRefusedPosition(position)
	}
	return refusal
}
