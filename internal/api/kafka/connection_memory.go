package kafkaapi

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/budget"
)

// connectionMemory is one reservation for all requests and responses of a connection.
type connectionMemory struct {
	mutex       sync.Mutex
	reservation budget.Reservation
	byteCount   int
}

func (m *connectionMemory) reserve(byteCount int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.reservation.Resize(m.byteCount + byteCount) {
		return budget.ErrMemoryExhausted
	}
	m.byteCount += byteCount
	return nil
}

func (m *connectionMemory) release(byteCount int) {
	_ = m.reserve(-byteCount) // It fails only after an eviction, which closes the connection.
}
