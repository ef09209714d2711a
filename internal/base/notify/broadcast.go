package notify

import "sync"

// Broadcast wakes any number of goroutines, and allocates only when one is waiting.
type Broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Subscribe returns a channel that the next Notify closes. Call it before testing the condition.
func (b *Broadcast) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify never blocks.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}
