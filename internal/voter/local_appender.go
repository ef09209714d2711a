package voter

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/node"
	"github.com/quorlog/quorlog/internal/service"
)

// localAppender serves the appends of a voter's own clients. While the voter leads, they cross no
// further connection. Otherwise, or if leadership changes meanwhile, the uplink takes them.
type localAppender struct {
	pipeline chain.Appender
	uplink   interface {
		AppendAfterLocalCopy(request event.Append, link chain.Link, deadline time.Time, localErr error, callback service.AppendCallback)
	}

	mutex sync.Mutex
	// settledCounts covers both paths.
	settledCounts chain.SettledCounts
}

// Append implements service.Appender.
func (a *localAppender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendLinked(request, chain.Link{}, deadline, callback)
}

// AppendLinked implements chain.Appender.
func (a *localAppender) AppendLinked(request event.Append, link chain.Link, deadline time.Time, callback service.AppendCallback) {
	a.pipeline.AppendLinked(request, a.updateLink(link), deadline, func(receipt event.Receipt, localErr error) {
		if !node.NeedsUplink(localErr) {
			a.recordOutcome(link, localErr)
			callback(receipt, localErr)
			return
		}
		a.uplink.AppendAfterLocalCopy(request, a.updateLink(link), deadline, localErr, func(receipt event.Receipt, err error) {
			a.recordOutcome(link, err)
			callback(receipt, err)
		})
	})
}

func (a *localAppender) updateLink(link chain.Link) chain.Link {
	if !link.IsZero() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.settledCounts.UpdateLink(&link)
	}
	return link
}

func (a *localAppender) recordOutcome(link chain.Link, err error) {
	if !link.IsZero() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.settledCounts.RecordOutcome(link, err)
	}
}
