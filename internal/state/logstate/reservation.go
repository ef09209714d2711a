package logstate

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A ticket is stale once its key has changed, so a writer that is further away than the time between another's writes never
// succeeds. It therefore reserves the key: the leader delays the other writes of that key, and the appends that move
// its cursor, until the reserved write is decided.
// Reservations are only in the leader's memory, and no promise depends on them. See journal/decisions/cursor-reservations.md.
const (
	// maxReservationDuration leaves a delayed write half of its timeout.
	maxReservationDuration = service.DefaultTimeout / 2
	maxReservationCount    = 1024
)

// ReserveTicket is IssueTicket for a cursor's key, whose other writes the leader delays until the ticket is used, for at
// most duration. It needs feature level 4.
func (c *Client) ReserveTicket(ctx context.Context, key string, duration time.Duration) (event.IdempotencyToken, error) {
	nonce, request := rand.Uint64(), wire.Encoder{Buffer: []byte{operationReserve}}
	request.PutString(key)
	request.PutUint64(nonce)
	request.PutUvarint(uint64(max(duration, 0)))
	if _, err := c.uplink.CallState(ctx, request.Buffer); err != nil {
		return event.IdempotencyToken{}, err
	}
	commit, err := c.uplink.ConfirmCommit(ctx)
	return event.IdempotencyToken{Nonce: nonce, BaseIndex: commit.Index}, err
}

func (s Server) serveReservation(ctx context.Context, decoder *wire.Decoder) ([]byte, error) {
	key, nonce, duration := decoder.ReadString(), decoder.ReadUint64(), time.Duration(min(decoder.ReadUvarint(), uint64(maxReservationDuration)))
	if !strings.HasPrefix(key, CursorPrefix) || len(key) > MaxKeyBytes {
		decoder.Failf("the reserved key %.100q is not that of a cursor", key)
	}
	if err := decoder.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	s.Replica.reservations.reserveKey(ctx, key, nonce, duration)
	// The moves that were ordered before the reservation precede this record, so a ticket that is issued afterwards covers them.
	_, logPosition := s.Replica.GetFeatureLevel()
	barrier := event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: rand.Uint64(), BaseIndex: logPosition.Index}, StateWrite: ineffectiveWrite}
	if _, err := s.serveWrite(ctx, barrier); !errors.Is(err, problem.VersionConflict) {
		return nil, err
	}
	return []byte{}, nil
}

// IsReserved reports whether appends that move the cursor with key must wait.
func (v *ConditionView) IsReserved(key string) bool {
	if v.reservations == nil {
		return false
	}
	v.reservations.mutex.Lock()
	defer v.reservations.mutex.Unlock()
	held, exists := v.reservations.byKey[key]
	return exists && time.Now().Before(held.endTime)
}

type reservation struct {
	nonce   uint64
	endTime time.Time
}

// reservationTable is safe for concurrent use.
type reservationTable struct {
	changed notify.Broadcast

	mutex sync.Mutex
	byKey map[string]reservation
	// writeCounts has the writes between beginWrite and endWrite, by key.
	writeCounts map[string]int
}

// reserveKey waits for the end of any other reservation of key, and then until the writes that have already begun are decided.
func (t *reservationTable) reserveKey(ctx context.Context, key string, nonce uint64, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.waitForTurnLocked(ctx, key, nonce) {
		return
	}
	now := time.Now()
	if maps.DeleteFunc(t.byKey, func(_ string, held reservation) bool { return now.After(held.endTime) }); t.byKey == nil {
		t.byKey = map[string]reservation{}
	} else if len(t.byKey) >= maxReservationCount {
		return
	}
	endTime := now.Add(duration)
	t.byKey[key] = reservation{nonce: nonce, endTime: endTime}
	for t.writeCounts[key] > 0 && time.Now().Before(endTime) && ctx.Err() == nil {
		t.waitLocked(ctx, endTime)
	}
}

// beginWrite waits while another ticket has reserved the record's key. After it has returned nil, endWrite must follow.
func (t *reservationTable) beginWrite(ctx context.Context, record *event.ControlRecord) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.waitForTurnLocked(ctx, record.Key, record.Ticket.Nonce) {
		return problem.Errorf(problem.Overloaded, "other writes of the same key used up the timeout of this one")
	}
	if t.writeCounts == nil {
		t.writeCounts = map[string]int{}
	}
	t.writeCounts[record.Key]++
	return nil
}

func (t *reservationTable) endWrite(record *event.ControlRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.writeCounts[record.Key]--; t.writeCounts[record.Key] == 0 {
		delete(t.writeCounts, record.Key)
	}
	if held, exists := t.byKey[record.Key]; exists {
		if held.nonce == record.Ticket.Nonce {
			delete(t.byKey, record.Key)
		}
		t.changed.Notify()
	}
}

// waitForTurnLocked waits while a ticket without nonce has reserved key. It returns false if ctx ends first.
func (t *reservationTable) waitForTurnLocked(ctx context.Context, key string, nonce uint64) bool {
	for held := t.byKey[key]; held.nonce != nonce && time.Now().Before(held.endTime); held = t.byKey[key] {
		if t.waitLocked(ctx, held.endTime); ctx.Err() != nil {
			return false
		}
	}
	return true
}

// waitLocked releases the mutex until the table changes, until endTime, or until ctx ends.
func (t *reservationTable) waitLocked(ctx context.Context, endTime time.Time) {
	changed := t.changed.Subscribe()
	t.mutex.Unlock()
	defer t.mutex.Lock()
	notify.WaitWithTimeout(ctx, changed, time.Until(endTime))
}
