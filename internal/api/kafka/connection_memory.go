package kafkaapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// connectionMemory is one reservation for all requests and responses of a connection.
type connectionMemory struct {
	// waitsForCapacity is true while the connection's last Produce has acks=0. The end of ctx ends such a wait.
	waitsForCapacity atomic.Bool
	ctx              context.Context
	// headroomBytes must be free beside a large batch with acks=0.
	headroomBytes int
	pinCount      atomic.Int32

	mutex       sync.Mutex
	reservation budget.Reservation
	byteCount   int
}

// reserve polls, because a waiter in the budget's queue would make it refuse all other requests.
func (m *connectionMemory) reserve(byteCount int) error {
	err := m.resizeReservation(byteCount)
	if err == nil || !m.waitsForCapacity.Load() {
		return err
	}
	m.pin()
	defer m.unpin()
	for deadline := time.Now().Add(overloadTimeout); err != nil && time.Now().Before(deadline) && notify.Sleep(m.ctx, overloadBackoff.Min); {
		err = m.resizeReservation(byteCount)
	}
	return err
}

// reserveWithHeadroom prevents a deadlock in which compressed batches fill the budget, and all wait for the memory of their appends.
func (m *connectionMemory) reserveWithHeadroom(byteCount int) error {
	if byteCount < budget.UnreservedBytes {
		return m.reserve(byteCount)
	}
	err := m.reserve(byteCount + m.headroomBytes)
	if err == nil {
		m.release(m.headroomBytes)
	}
	return err
}

func (m *connectionMemory) resizeReservation(addedBytes int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.reservation.Resize(m.byteCount + addedBytes) {
		return budget.ErrMemoryExhausted
	}
	m.byteCount += addedBytes
	return nil
}

func (m *connectionMemory) release(byteCount int) {
	_ = m.resizeReservation(-byteCount) // It fails only after an eviction, which closes the connection.
}

func (m *connectionMemory) renewReservation() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservation.Renew()
}

// pin prevents eviction until unpin. Eviction is meant for stalled clients, and not for one that waits for this member.
func (m *connectionMemory) pin() { m.pinCount.Add(1) }

func (m *connectionMemory) unpin() {
	m.renewReservation()
	m.pinCount.Add(-1)
}

func (m *connectionMemory) isPinned() bool { return m.pinCount.Load() > 0 }
