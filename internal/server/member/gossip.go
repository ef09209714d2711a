package member

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// gossipSwitch starts and stops this member's part in gossip. It is safe for concurrent use.
type gossipSwitch struct {
	changed notify.Broadcast

	mutex   sync.Mutex
	hasLeft bool
}

// LeaveGossip gives up this member's name until RejoinGossip. It is idempotent and never blocks.
func (h *Host) LeaveGossip() { h.gossip.setHasLeft(true) }

// RejoinGossip reverses LeaveGossip. The member joins as a new process, so a live process that has
// taken the name meanwhile keeps it until it leaves. It is idempotent and never blocks.
func (h *Host) RejoinGossip() { h.gossip.setHasLeft(false) }

func (s *gossipSwitch) setHasLeft(hasLeft bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasLeft != hasLeft {
		s.hasLeft = hasLeft
		s.changed.Notify()
	}
}

// runWhileJoined calls run for each period between joining and leaving, until ctx ends.
func (s *gossipSwitch) runWhileJoined(ctx context.Context, run func(context.Context)) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		hasLeft, changed := s.hasLeft, s.changed.Subscribe()
		s.mutex.Unlock()
		stop := func() {}
		if !hasLeft {
			stop = StartComponent(run)
		}
		notify.Wait(ctx, changed)
		stop()
	}
}

func (h *Host) runGossip(ctx context.Context) {
	if h.Config.Role != service.RoleVoter {
		defer StartComponent(h.searchVoters)()
	}
	h.gossip.runWhileJoined(ctx, h.Membership.Run)
}
