package voter

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/server/voter/node"
)

// localPipeline is the part of sequencing.Pipeline that a localAppender uses.
type localPipeline interface {
	chain.Appender
	ApplyBackpressure()
}

// localAppender serves the appends of a voter's own clients. While the voter leads, they cross no
// further connection. Otherwise, or if leadership changes meanwhile, the uplink takes them.
type localAppender struct {
	pipeline localPipeline
	uplink   interface {
		AppendAfterLocalCopy(request event.Append, position chain.Position, deadline time.Time, localErr error, callback service.AppendCallback)
	}

	mutex sync.Mutex
	// settledCounts covers both paths.
	settledCounts chain.SettledCounts
}

// Append implements service.Appender.
func (a *localAppender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendInChain(request, chain.Position{}, deadline, callback)
}

// AppendInChain implements chain.Appender.
func (a *localAppender) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	a.pipeline.ApplyBackpressure()
	a.pipeline.AppendInChain(request, a.updatePosition(position), deadline, func(receipt event.Receipt, localErr error) {
		if !node.NeedsUplink(localErr) {
			a.recordOutcome(position, localErr)
			callback(receipt, localErr)
			return
		}
		a.uplink.AppendAfterLocalCopy(request, a.updatePosition(position), deadline, localErr, func(receipt event.Receipt, err error) {
			a.recordOutcome(position, err)
			callback(receipt, err)
		})
	})
}

func (a *localAppender) updatePosition(position chain.Position) chain.Position {
	if !position.IsZero() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.settledCounts.UpdatePosition(&position)
	}
	return position
}

func (a *localAppender) recordOutcome(position chain.Position, err error) {
	if !position.IsZero() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.settledCounts.RecordOutcome(position, err)
	}
}
