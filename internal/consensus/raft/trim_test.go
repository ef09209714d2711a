package raft

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestTrimQueuesReleasesCapacityAndKeepsElements(t *testing.T) {
	const backlogCount = 10_000
	replica := Replica{effects: Effects{
		Messages: make([]Message, 1, backlogCount), Writes: make([]DiskWrite, 1, backlogCount), Committed: make([]event.Batch, 1, backlogCount),
	}}
	replica.writes.pending = make([]pendingWrite, 1, backlogCount)
	replica.TrimQueues()
	effects, pending := replica.effects, replica.writes.pending
	lengths := []int{len(effects.Messages), len(effects.Writes), len(effects.Committed), len(pending)}
	capacities := []int{cap(effects.Messages), cap(effects.Writes), cap(effects.Committed), cap(pending)}
	if !slices.Equal(lengths, []int{1, 1, 1, 1}) || slices.Max(capacities) > 4 {
		t.Errorf("the queues have lengths %v and capacities %v, expected 1 and at most 4", lengths, capacities)
	}
}
