package nativeapi

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/budget"
)

// replyFlusher writes the replies of connections that expect more. On one thread it runs after the callbacks of a whole
// block, so each connection gets one write. A goroutine for each write would grow its stack inside TLS every time.
type replyFlusher struct {
	mutex sync.Mutex
	// first and last are the ends of a queue that connection.nextToFlush links.
	first, last                 *connection
	queuedCount, goroutineCount int
}

func (f *replyFlusher) scheduleFlush(c *connection) {
	if c.isFlushScheduled.Swap(true) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.last == nil {
		f.first = c
	} else {
		f.last.nextToFlush = c
	}
	f.last = c
	f.queuedCount++
	if f.queuedCount > f.goroutineCount*flushesPerGoroutine && f.goroutineCount < budget.GetThreadLimit() {
		f.goroutineCount++
		go f.flushConnections()
	}
}

func (f *replyFlusher) flushConnections() {
	for c := f.takeConnection(); c != nil; c = f.takeConnection() {
		c.isFlushScheduled.Store(false)
		c.conn.Flush()
	}
}

// takeConnection returns nil if the calling goroutine must end.
func (f *replyFlusher) takeConnection() *connection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	c := f.first
	if c == nil {
		f.goroutineCount--
		return nil
	}
	f.first, c.nextToFlush = c.nextToFlush, nil
	if f.first == nil {
		f.last = nil
	}
	f.queuedCount--
	return c
}
