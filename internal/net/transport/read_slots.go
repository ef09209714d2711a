package transport

import "net"

// SetReadSlots makes each read take one of slots, and keep it until its frames are handled. Thousands of connections
// would otherwise each hold a read and its scratch buffer while they wait for a mutex or the garbage collector.
// With slots, their bytes wait in the kernel.
//
// Receive releases the slot before it reads again. The receiving goroutine, which alone may call both
// methods, must call ReleaseReadSlot before it waits for another party, and before it ends.
func (c *Conn) SetReadSlots(slots chan struct{}) { c.receiver.readSlots = slots }

// ReleaseReadSlot does nothing if the connection has no slot.
func (c *Conn) ReleaseReadSlot() {
	if r := &c.receiver; r.hasReadSlot {
		r.hasReadSlot = false
		<-r.readSlots
	}
}

// acquireReadSlot must fail on a closed connection, because Close waits for the read callback that calls it.
func (c *Conn) acquireReadSlot() error {
	r := &c.receiver
	if r.readSlots == nil {
		return nil
	}
	// The select below locks both channels.
	select {
	case r.readSlots <- struct{}{}:
		r.hasReadSlot = true
		return nil
	default:
	}
	select {
	case r.readSlots <- struct{}{}:
		r.hasReadSlot = true
		return nil
	case <-c.ctx.Done():
		return net.ErrClosed
	}
}
