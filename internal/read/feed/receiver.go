package feed

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// receiver is the state of the goroutine that serves one subscription. A proven watch is a standby:
// it becomes a feed in one round trip, where a new connection and its proof take eleven.
// See journal/decisions/parent-selection.md.
type receiver struct {
	cancel context.CancelFunc

	// mutex guards the fields below.
	mutex        sync.Mutex
	subscription feedplan.Subscription
	isWatch      bool
	// conn is nil between connections. isStandby is true once it belongs to a proven watch.
	conn      *transport.Conn
	isStandby bool
}

func (r *receiver) getSubscription() (subscription feedplan.Subscription, isWatch bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.subscription, r.isWatch
}

func (r *receiver) setConn(conn *transport.Conn, isStandby bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.conn, r.isStandby = conn, isStandby
}

func (r *receiver) hasUnreadBytes() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.conn != nil && r.conn.HasUnreadBytes()
}

// convertToFeed makes r serve candidate from log position on, if r is a standby at the same source.
func (r *receiver) convertToFeed(candidate feedplan.Subscription, logPosition event.LogPosition) (isConverted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isWatch || !r.isStandby || r.subscription.Source != candidate.Source {
		return false
	}
	r.subscription, r.isWatch = candidate, false
	_ = r.conn.Send(kindSubscribe, encodeLogPosition(logPosition)) // The goroutine reports a closed connection.
	return true
}
