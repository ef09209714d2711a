package budget

import (
	"math"
	"sync"
)

// MaxDecoderCount lowers the slots of each DecoderSlots below the thread count. A member sets it before it serves.
var MaxDecoderCount = math.MaxInt

// DecoderSlots bounds the temporary memory of decoding by the thread count, and not by the connection
// count. The holder of a slot must not wait for a client. The zero value is ready to use.
type DecoderSlots struct {
	once  sync.Once
	slots chan struct{}
}

// Acquire waits for a slot.
func (s *DecoderSlots) Acquire() {
	s.once.Do(func() { s.slots = make(chan struct{}, min(GetThreadLimit(), MaxDecoderCount)) })
	s.slots <- struct{}{}
}

// Release returns the slot that Acquire took.
func (s *DecoderSlots) Release() { <-s.slots }
