package budget

import "context"

// DecoderSlots bounds the temporary memory of decoding by the thread count, and not by the connection
// count. Its capacity is the number of slots. The holder of a slot must not wait for a client.
type DecoderSlots chan struct{}

// Acquire waits for a slot.
func (s DecoderSlots) Acquire() { s <- struct{}{} }

// AcquireWithContext waits for a slot, and returns false if ctx ends first.
func (s DecoderSlots) AcquireWithContext(ctx context.Context) bool {
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// Release returns the slot that Acquire took.
func (s DecoderSlots) Release() { <-s }
