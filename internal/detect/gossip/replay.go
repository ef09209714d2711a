package gossip

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// senderSession includes the verified role, so that a gateway cannot use up a voter's counters.
type senderSession struct {
	role service.Role
	id   uint64
}

// counterWindow holds the highest counters of one sender. A bitmap would not do, because one
// counter covers all receivers, and each sees large gaps.
type counterWindow [reorderTolerance]uint64

// replayFilter accepts each counter of each sender at most once. The zero value is ready to use.
type replayFilter struct {
	current, previous map[senderSession]counterWindow
}

func (f *replayFilter) acceptCounter(sender senderSession, counter uint64) bool {
	window, isCurrent := f.current[sender]
	if !isCurrent {
		window = f.previous[sender]
	}
	lowest := slices.Min(window[:])
	if counter <= lowest || slices.Contains(window[:], counter) {
		return false
	}
	window[slices.Index(window[:], lowest)] = counter
	if f.current == nil || len(f.current) >= sessionsPerGeneration {
		f.previous, f.current = f.current, map[senderSession]counterWindow{}
	}
	f.current[sender] = window
	return true
}
