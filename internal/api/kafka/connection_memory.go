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
	// headroomBytes must be free beside a large batch. See produce_parts.go.
	headroomBytes int
	pinCount      atomic.Int32

	mutex       sync.Mutex
	reservation budget.Reservation
	byteCount   int
}

// reserve waits only on a connection of a producer with acks=0.
func (m *connectionMemory) reserve(byteCount int) error {
	if m.waitsForCapacity.Load() {
		return m.awaitCapacity(byteCount, overloadTimeout)
	}
	return m.resizeReservation(byteCount)
}

// awaitCapacity polls, because a waiter in the budget's queue would make it refuse all other requests.
func (m *connectionMemory) awaitCapacity(byteCount int, timeout time.Duration) error {
	err := m.resizeReservation(byteCount)
	if err == nil || timeout <= 0 {
		return err
	}
	m.pin()
	defer m.unpin()
	for deadline := time.Now().Add(timeout); err != nil && time.Now().Before(deadline) && notify.Sleep(m.ctx, memoryRetryInterval); {
		err = m.resizeReservation(byteCount)
	}
	return err
}

func (r *request) reserveMemory(memory *connectionMemory, byteCount int) error {
	err := memory.reserve(byteCount)
	if err == nil {
		r.reservedBytes += byteCount
	}
	return err
}

// reserveSpareMemory fails at once unless headroomBytes stay free.
func (r *request) reserveSpareMemory(memory *connectionMemory, byteCount, headroomBytes int) error {
	return r.reserveWithin(memory, byteCount, headroomBytes, 0)
}

// awaitMemory is reserveSpareMemory that waits. After one timeout, the request waits no more.
func (r *request) awaitMemory(memory *connectionMemory, byteCount, headroomBytes int) error {
	err := r.reserveWithin(memory, byteCount, headroomBytes, r.memoryTimeout)
	if err != nil {
		r.memoryTimeout = 0
	}
	return err
}

func (r *request) reserveWithin(memory *connectionMemory, byteCount, headroomBytes int, timeout time.Duration) error {
	if err := memory.awaitCapacity(byteCount+headroomBytes, timeout); err != nil {
		return err
	}
	if r.reservedBytes += byteCount; headroomBytes > 0 {
		memory.release(headroomBytes)
	}
	return nil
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
