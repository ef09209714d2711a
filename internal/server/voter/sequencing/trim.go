package sequencing

import "github.com/quorlog/quorlog/internal/base/memory/capacity"

// TrimQueues makes the sequencing goroutine release the capacity of a past backlog, and closes idle files.
func (p *Pipeline) TrimQueues() {
	p.inbox.isTrimDue.Store(true)
	p.inbox.wakeup.Notify()
	p.index.CloseIdleFiles()
}

// trimQueues runs while arrived still holds the step's inputs, so that a lasting overload keeps its
// capacity. The inbox's slices alternate with these, and are trimmed by a later call.
func (d *driver) trimQueues() {
	d.inbox.isTrimDue.Store(false)
	d.arrived.Blocks, d.arrived.Lookups = capacity.Trim(d.arrived.Blocks), capacity.Trim(d.arrived.Lookups)
	if current := d.sequencing.GetSequencer(); current != nil {
		current.TrimQueues()
	}
}
