package budget

// DecoderSlots bounds the temporary memory of decoding by the thread count, and not by the connection
// count. Its capacity is the number of slots. The holder of a slot must not wait for a client.
type DecoderSlots chan struct{}

// Acquire waits for a slot.
func (s DecoderSlots) Acquire() { s <- struct{}{} }

// Release returns the slot that Acquire took.
func (s DecoderSlots) Release() { <-s }
