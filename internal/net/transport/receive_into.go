package transport

// ReceiveInto is Receive that reads into buffer, and allocates only for a frame that does not
// fit. The frame is valid until the next call, and buffer must have no other use.
func (c *Conn) ReceiveInto(buffer []byte) (Frame, error) {
	if r := &c.receiver; !c.HasBufferedFrame() && len(r.pending) < cap(buffer) {
		r.pending, r.allocatedBytes = append(buffer[:0], r.pending...), cap(buffer)
	}
	return c.Receive()
}
