package uplink

import (
	"sync"

	"github.com/quorlog/quorlog/internal/net/transport"
)

// GroupReplies calls deliver, and writes the replies that it causes on a connection to another host
// only afterwards, in one packet. It is safe for concurrent use.
func (s *Server) GroupReplies(deliver func()) {
	s.replies.beginGroup()
	deliver()
	for _, conn := range s.replies.endGroup() {
		conn.FlushAsync()
	}
}

// replyFlusher holds flushes during Server.GroupReplies. An idle thread would otherwise write a
// batch's first reply before the second is encoded.
type replyFlusher struct {
	mutex      sync.Mutex
	groupCount int
	// held is empty while groupCount is 0.
	held []*transport.Conn
}

func (f *replyFlusher) beginGroup() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.groupCount++
}

// endGroup returns the connections of all groups, so that overlapping groups cannot starve one.
func (f *replyFlusher) endGroup() (held []*transport.Conn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.groupCount--
	held, f.held = f.held, nil
	return held
}

// requestFlush leaves the write to another goroutine, so that it delays no other reply of a batch.
func (f *replyFlusher) requestFlush(conn *transport.Conn) {
	if conn.IsLocal() || !f.holdFlush(conn) {
		conn.FlushAsync()
	}
}

func (f *replyFlusher) holdFlush(conn *transport.Conn) (isHeld bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.groupCount > 0 && (len(f.held) == 0 || f.held[len(f.held)-1] != conn) {
		f.held = append(f.held, conn)
	}
	return f.groupCount > 0
}
