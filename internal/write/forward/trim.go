package forward

import "github.com/quorlog/quorlog/internal/base/memory/capacity"

// TrimQueues releases the capacity of a past backlog. The driver calls it about once a second.
func (f *Forwarder[Token]) TrimQueues() {
	f.pending.byID = capacity.TrimMap(f.pending.byID, &f.pending.peakCount)
	f.pending.byDueTime = capacity.Trim(f.pending.byDueTime)
	f.pending.queue.TrimCapacity()
	f.effects.Sends = capacity.Trim(f.effects.Sends)
	f.effects.RelaySends = capacity.Trim(f.effects.RelaySends)
	f.effects.Results = capacity.Trim(f.effects.Results)
}
