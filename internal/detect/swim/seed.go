package swim

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
)

// seed is an address to join through. It is contacted whenever its member is not live, which
// merges views even after a partition so long that both sides purged each other.
type seed struct {
	address string
	// name is the member that last answered at address, or empty.
	name string
	// sentIncarnation is this node's incarnation in the last request.
	sentIncarnation uint64
	// nextAttempt is clock.Never during an exchange.
	nextAttempt clock.Instant
	delay       time.Duration
}

func newSeeds(addresses []string, now clock.Instant) []seed {
	var seeds []seed
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		seeds = append(seeds, seed{address: address, nextAttempt: now})
	}
	return seeds
}

// SetSeeds replaces Config.SeedAddresses. A seed that stays keeps its schedule.
func (n *Node) SetSeeds(now clock.Instant, addresses []string) {
	previous := n.seeds
	n.seeds = newSeeds(addresses, now)
	for i, added := range n.seeds {
		if index := slices.IndexFunc(previous, func(s seed) bool { return s.address == added.address }); index >= 0 {
			n.seeds[i] = previous[index]
		}
	}
}

func (n *Node) contactSeeds() {
	for i := range n.seeds {
		s := &n.seeds[i]
		// A takeover of the name is announced over TCP too, because members ignore the packets
		// of an unknown process until it has the cluster ID.
		if s.sentIncarnation < n.conflict.takeoverIncarnation && s.nextAttempt != clock.Never {
			*s = seed{address: s.address, nextAttempt: n.now}
		}
		if n.now < s.nextAttempt {
			continue
		}
		if m := n.byName[s.name]; m != nil && m.listedState.isLive() {
			n.scheduleSeed(s)
			continue
		}
		s.nextAttempt, s.sentIncarnation = clock.Never, n.self.incarnation
		n.startExchange(s.address, nil)
	}
}

// finishSeedAttempt records the end of an exchange. name is empty if it failed.
func (n *Node) finishSeedAttempt(address, name string) {
	for i := range n.seeds {
		if s := &n.seeds[i]; s.address == address {
			if name != "" {
				s.name, s.delay = name, seedBackoff.Max
			}
			n.scheduleSeed(s)
		}
	}
}

func (n *Node) scheduleSeed(s *seed) {
	policy := seedBackoff
	if len(n.livePeers.members) == 0 {
		policy = joinBackoff
	}
	s.delay = policy.GetDelay(s.delay)
	s.nextAttempt = n.now.Add(backoff.AddJitter(s.delay, n.random.Float64()))
}

// getSeedDeadline omits the seeds that have answered; ticks are frequent enough for those.
func (n *Node) getSeedDeadline() clock.Instant {
	deadline := clock.Never
	for _, s := range n.seeds {
		if s.name == "" {
			deadline = min(deadline, s.nextAttempt)
		}
	}
	return deadline
}
