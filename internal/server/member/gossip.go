package member

import (
	"context"
	"slices"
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
	defer StartComponent(h.updateSeeds)()
	h.gossip.runWhileJoined(ctx, h.Membership.Run)
}

// updateSeeds keeps gossip connected after the voters have left the addresses in --voters and --join. A follower or gateway adds the
// voters only while gossip lists none as alive, so that hundreds of members do not exchange their state with all five.
func (h *Host) updateSeeds(ctx context.Context) {
	var previous []string
	for notify.Sleep(ctx, seedUpdateInterval) {
		if h.Config.Role != service.RoleVoter && h.liveVoterCount.Load() > 0 {
			continue
		}
		addresses := slices.Clone(h.Config.JoinAddresses)
		for _, voter := range h.Uplink.ListVoters() {
			if voter.Name != h.Config.Name {
				addresses = append(addresses, voter.Address)
			}
		}
		if len(addresses) > len(h.Config.JoinAddresses) && !slices.Equal(addresses, previous) {
			previous = addresses
			h.Membership.SetSeeds(addresses)
		}
	}
}
