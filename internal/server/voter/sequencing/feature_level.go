package sequencing

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// applyFeatureLevel keeps topics and writers out of a log of level 1. A member of v0.1.0 would serve
// such events without them, and would not register their topics.
func (p *Pipeline) applyFeatureLevel(request *event.Append, position chain.Position) error {
	// Only a leader is certain to know the level, so leadership is read first.
	switch isLeader := p.inbox.isLeader(); {
	case p.config.GetFeatureLevel() >= wire.FeatureLevel2:
	case !request.HasTopic():
		request.Writer = ""
	case isLeader:
		if !position.IsZero() {
			p.inbox.addRefusedPosition(position)
		}
		return event.ErrTopicsUnsupported
	default:
		return sequencer.ErrNotLeader
	}
	return nil
}
