package sequencing

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// controlRecords passes state writes to the driver.
type controlRecords struct {
	mutex sync.Mutex
	queue sequencer.ControlQueue
}

// IsLeader reports whether this voter orders appends. The first batch of its term is then in Config.Log.
func (p *Pipeline) IsLeader() bool { return p.inbox.isLeader() }

// SubmitControlRecord never blocks. An accepted record may still be lost with the term.
func (p *Pipeline) SubmitControlRecord(record event.ControlRecord) error {
	if !p.inbox.isLeader() {
		return sequencer.ErrNotLeader
	}
	defer p.inbox.wakeup.Notify()
	p.records.mutex.Lock()
	defer p.records.mutex.Unlock()
	return p.records.queue.Add(record)
}

// SubmitFeatureLevel proposes a batch that raises the feature level. It never blocks, and the batch may be lost with the term.
func (p *Pipeline) SubmitFeatureLevel(term event.Term, level wire.FeatureLevel) {
	defer p.inbox.wakeup.Notify()
	p.records.mutex.Lock()
	defer p.records.mutex.Unlock()
	p.records.queue.RequestFeatureLevel(term, level)
}

func (d *driver) BuildControlBatch(current *sequencer.Sequencer, timestamp event.Timestamp) *event.UnencodedBatch {
	d.records.mutex.Lock()
	defer d.records.mutex.Unlock()
	return current.NextControlBatch(&d.records.queue, timestamp)
}
