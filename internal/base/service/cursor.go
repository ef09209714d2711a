package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Cursor is a reader's named position in the log.
type Cursor struct {
	Name string `json:"name"`
	// NextOffset is the first offset that the reader has not processed.
	NextOffset event.Offset `json:"next_offset"`
	// Version rises with each write, and is never reused.
	Version event.Index `json:"version"`
	// Owner is the token name that may change the cursor, besides admins. If it is empty, any may.
	Owner string `json:"owner,omitempty"`
	// HasNoKafkaOffset means that the last commit was Kafka's -1, so that Kafka consumers apply their reset policy. Other readers use NextOffset.
	HasNoKafkaOffset bool `json:"has_no_kafka_offset,omitempty"`
	// KafkaMetadata came with the last Kafka commit. Only the Kafka API has it.
	KafkaMetadata string `json:"-"`
	// IsPassed means that a trim which named the cursor has removed events that it had not read, and that it has not been saved since.
	IsPassed bool `json:"-"`
	// PassEndOffset and PassIndex limit the pass of a Kafka group's cursor, as in logstate.CursorValue.
	PassEndOffset event.Offset `json:"-"`
	PassIndex     event.Index  `json:"-"`
	// IsMovedByAppend means that an append's event.CursorMove has set NextOffset.
	IsMovedByAppend bool `json:"-"`
	// IsRewound means that an API other than Kafka's has set NextOffset to 0, and that no trim has passed the cursor since.
	// Only such a cursor is known to have lost nothing below the start of its partition. These three fields need feature level 5.
	IsRewound bool `json:"-"`
}

// CursorStatus is a Cursor with the number of events from it to the end of the log, or to that of its Kafka partition.
type CursorStatus struct {
	Cursor
	Lag uint64 `json:"lag"`
	// HasConsumers means that the cursor's Kafka group has consumers. Only ListCursors sets it.
	HasConsumers bool `json:"has_consumers,omitempty"`
	// MovesWithAppends publishes IsMovedByAppend.
	MovesWithAppends bool `json:"moves_with_appends,omitempty"`
	// IsPassedByTrim publishes IsPassed.
	IsPassedByTrim bool `json:"passed_by_trim,omitempty"`
}

// CursorWrite saves or deletes a cursor.
type CursorWrite struct {
	Name       string
	NextOffset event.Offset
	IsDeletion bool
	// Owner, unless nil, replaces the cursor's Owner. Only an admin may change it.
	Owner *string
	// ExpectedVersion, unless nil, must be the cursor's Version, or 0 if it does not exist.
	ExpectedVersion *event.Index
	// RequiresNoConsumers makes a deletion with ExpectedVersion also conflict while the cursor's Kafka group may have consumers.
	RequiresNoConsumers bool
	// Fence is a condition on another key of the replicated state, such as a consumer group's
	// generation. It applies only if ExpectedVersion is nil. Clients cannot set it.
	Fence event.StateCondition
	// RemovesKafkaOffset sets HasNoKafkaOffset in an existing cursor, and ignores NextOffset. It needs feature level 3. Clients cannot set it.
	RemovesKafkaOffset bool
	// IsKafkaCommit means that NextOffset is a consumer's position, so 0 does not set IsRewound. Clients cannot set it.
	IsKafkaCommit bool
	// KafkaMetadata is stored with NextOffset. It needs feature level 4 unless it is empty. Clients cannot set it.
	KafkaMetadata string
	// ListGroup, unless nil, returns the cursors of the Kafka group, so that the writes of one commit share that list. Clients cannot set it.
	ListGroup func() ([]CursorStatus, error)
	// Ticket, unless zero, is from IssueTicket and makes repetitions take effect once. The
	// caller then handles problem.StaleTicket.
	Ticket event.IdempotencyToken
}

// CursorStore is what every API uses for cursors. Its operations are linearizable, and limited by
// the auth.Grant of their context.
type CursorStore interface {
	// GetCursor returns problem.NotFound if the cursor does not exist.
	GetCursor(ctx context.Context, name string) (Cursor, error)
	// ListCursors returns the cursors whose names start with prefix, sorted by name.
	ListCursors(ctx context.Context, prefix string) ([]CursorStatus, error)
	// WriteCursor returns problem.InvalidRequest for an offset beyond the end of the log, and
	// problem.VersionConflict if a condition fails. Deleting an absent cursor succeeds.
	WriteCursor(ctx context.Context, write CursorWrite) (Cursor, error)
	IssueTicket(ctx context.Context) (event.IdempotencyToken, error)
	// ReserveTicket is IssueTicket that delays other writes of the cursor until the ticket is used, for at most duration.
	ReserveTicket(ctx context.Context, name string, duration time.Duration) (event.IdempotencyToken, error)
}

// TicketContention decides when the writer of a cursor reserves its next ticket. The zero value is ready for the first attempt.
type TicketContention struct {
	staleCount   int
	lastDuration time.Duration
}

// RecordStaleAttempt takes the time from the request for a ticket to its refusal as stale.
func (c *TicketContention) RecordStaleAttempt(duration time.Duration) {
	c.staleCount, c.lastDuration = c.staleCount+1, duration
}

// GetReservation returns the duration for ReserveTicket, or 0 for IssueTicket. A writer with short attempts
// first tries to get its turn by chance. A reservation ends with its write, so the duration can be generous.
func (c *TicketContention) GetReservation() time.Duration {
	const maxSlowCount, maxShortCount, slowAttemptDuration, minReservation = 2, 8, 30 * time.Millisecond, 250 * time.Millisecond
	if c.staleCount < maxSlowCount || c.staleCount < maxShortCount && c.lastDuration < slowAttemptDuration {
		return 0
	}
	return max(2*c.lastDuration, minReservation)
}

// ValidateCursorName applies the rules of request IDs.
func ValidateCursorName(name string) error { return event.ValidateRequestID("the cursor name", name) }
