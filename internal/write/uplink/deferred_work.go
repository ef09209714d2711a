package uplink

import (
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// deferredWork is the part of the effects that runs after the mutex is released.
type deferredWork struct {
	flushes []*transport.Conn
	isBurst bool
	results []forward.Result[completion]
	// isMarked passes the leader's marks on with the results for other members.
	isMarked bool
}

var deferredWorkPool = sync.Pool{New: func() any { return new(deferredWork) }}

func (w *deferredWork) addFlush(conn *transport.Conn) {
	if !slices.Contains(w.flushes, conn) {
		w.flushes = append(w.flushes, conn)
	}
}

func (w *deferredWork) flushAndComplete() {
	w.flushAll()
	for i := range w.results {
		if peer, isForPeer := w.results[i].Token.(*peerCompletion); isForPeer {
			peer.isMarked = w.isMarked
			w.addFlush(peer.conn)
		}
		w.results[i].Token.complete(w.results[i].Outcome)
	}
	w.flushAll()
	clear(w.results)
	w.results = w.results[:0]
	if cap(w.results) > 2*maxReplyGroupCount {
		w.results = nil // A pool never drops an element that is reused between collections.
	}
}

func (w *deferredWork) flushAll() {
	for _, conn := range w.flushes {
		if w.isBurst {
			conn.FlushAfterYield()
		} else {
			conn.Flush()
		}
	}
	clear(w.flushes)
	w.flushes, w.isBurst = w.flushes[:0], false
}
