package service

import "sync/atomic"

// ConnectionCounter counts the accepted connections of one protocol. A nil counter counts nothing.
type ConnectionCounter struct {
	AcceptedCount, OpenCount atomic.Int64
}

// RecordAccept must be followed by one RecordClose.
func (c *ConnectionCounter) RecordAccept() {
	if c != nil {
		c.AcceptedCount.Add(1)
		c.OpenCount.Add(1)
	}
}

// RecordClose ends a connection that RecordAccept counted.
func (c *ConnectionCounter) RecordClose() {
	if c != nil {
		c.OpenCount.Add(-1)
	}
}
