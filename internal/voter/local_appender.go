package voter

import (
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// localAppender serves the appends of a voter's own clients. While the voter leads, they cross no
// further connection. Otherwise, or if leadership changes meanwhile, the uplink takes them.
type localAppender struct {
	pipeline, uplink chain.Appender

	mutex sync.Mutex
	// settledCounts holds how far each chain is acknowledged, along either path. Without it, a new
	// leader would hold an append for predecessors that nobody sends again.
	settledCounts chain.Table[uint64]
}

// Append implements service.Appender.
func (a *localAppender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendLinked(request, chain.Link{}, deadline, callback)
}

// AppendLinked implements chain.Appender.
func (a *localAppender) AppendLinked(request event.Append, link chain.Link, deadline time.Time, callback service.AppendCallback) {
	a.pipeline.AppendLinked(request, a.updateLink(link), deadline, func(receipt event.Receipt, localErr error) {
		if !errors.Is(localErr, problem.NotLeader) && !errors.Is(localErr, problem.OutcomeUnknown) {
			a.recordOutcome(link, localErr)
			callback(receipt, localErr)
			return
		}
		a.uplink.AppendLinked(request, a.updateLink(link), deadline, func(receipt event.Receipt, err error) {
			// A refusal speaks only for the uplink's copies, and the local one may still commit.
			if err != nil && !errors.Is(err, problem.RequestIDConflict) && errors.Is(localErr, problem.OutcomeUnknown) {
				err = localErr
			}
			a.recordOutcome(link, err)
			callback(receipt, err)
		})
	})
}

func (a *localAppender) updateLink(link chain.Link) chain.Link {
	if !link.IsZero() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		link.RaiseSettledCount(a.settledCounts.Get(link.ChainID))
	}
	return link
}

func (a *localAppender) recordOutcome(link chain.Link, err error) {
	if !link.IsZero() && (err == nil || link.SkipsConflict && errors.Is(err, problem.RequestIDConflict)) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.settledCounts.Set(link.ChainID, max(a.settledCounts.Get(link.ChainID), link.Sequence+1))
	}
}
