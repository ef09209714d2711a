package logstate

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Uplink is a member's path to the leader.
type Uplink interface {
	Caller
	service.CommitConfirmer
}

// Client reads and writes the replicated state from any member. Each call is linearizable, and
// takes at most service.DefaultTimeout.
type Client struct{ uplink Uplink }

// NewClient returns a Client, which is safe for concurrent use.
func NewClient(uplink Uplink) *Client { return &Client{uplink: uplink} }

// PutState deletes the key if value is nil. After any error but problem.OutcomeUnknown, the write
// never takes effect.
func (c *Client) PutState(ctx context.Context, key string, value []byte) error {
	_, err := c.WriteState(ctx, service.StateWrite{Key: key, Value: value})
	return err
}

// WriteState is PutState with a condition. It returns the key's new version, or
// problem.VersionConflict if the condition did not hold.
func (c *Client) WriteState(ctx context.Context, write service.StateWrite) (event.Index, error) {
	return c.WriteWithTicket(ctx, write, event.IdempotencyToken{})
}

// WriteWithTicket is WriteState with the ticket rule of RunWithClientTicket.
func (c *Client) WriteWithTicket(ctx context.Context, write service.StateWrite, clientTicket event.IdempotencyToken) (version event.Index, err error) {
	if err := validateWrite(write); err != nil {
		return 0, err
	}
	err = c.RunWithClientTicket(ctx, clientTicket, func(ctx context.Context, ticket event.IdempotencyToken) (err error) {
		version, err = c.WriteRecord(ctx, event.ControlRecord{Ticket: ticket, StateWrite: write})
		return err
	})
	return version, err
}

// RunWithClientTicket is RunWithTicket if ticket is zero. Otherwise it calls attempt once, and leaves problem.StaleTicket to the
// ticket's holder, who alone knows whether the write has been abandoned.
//
// It refuses a ticket whose BaseIndex has not committed, which would outlast a change of the key's owner after attempt has checked that.
// An admin needs no such check.
func (c *Client) RunWithClientTicket(ctx context.Context, ticket event.IdempotencyToken, attempt func(context.Context, event.IdempotencyToken) error) error {
	if ticket == (event.IdempotencyToken{}) {
		return c.RunWithTicket(ctx, attempt)
	}
	if !auth.GetGrant(ctx).IsAdmin() {
		if commit, err := c.uplink.ConfirmCommit(ctx); err != nil {
			return err
		} else if ticket.BaseIndex > commit.Index {
			return problem.Errorf(problem.InvalidRequest, "the ticket has base index %d, and the log ends at batch %d; use a ticket that this cluster issued", ticket.BaseIndex, commit.Index)
		}
	}
	return attempt(ctx, ticket)
}

// RunWithTicket calls attempt with a new ticket until its result is not problem.StaleTicket.
func (c *Client) RunWithTicket(ctx context.Context, attempt func(context.Context, event.IdempotencyToken) error) error {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	timeout := time.Until(deadline)
	for isRetry := false; ; isRetry = true {
		isContended := isRetry && time.Until(deadline) < timeout/2
		ticket, err := c.IssueTicket(ctx)
		// After a pause of the process, the timer of ctx may not have fired yet.
		switch isLate := time.Now().After(deadline); {
		case isLate && isContended:
			return problem.Errorf(problem.Overloaded, "other writes of the same key used up the timeout of this one; repeat it")
		case err != nil:
			return err
		case isLate:
			return problem.Errorf(problem.NoQuorum, "the write's ticket arrived after its deadline; repeat the write")
		}
		if err := attempt(ctx, ticket); !errors.Is(err, problem.StaleTicket) {
			return err
		}
	}
}

// IssueTicket returns the ticket for one WriteRecord and its repetitions through any member.
func (c *Client) IssueTicket(ctx context.Context) (event.IdempotencyToken, error) {
	commit, err := c.uplink.ConfirmCommit(ctx)
	return event.IdempotencyToken{Nonce: rand.Uint64(), BaseIndex: commit.Index}, err
}

// WriteRecord is one attempt of WriteState. After problem.StaleTicket no copy of record has taken
// effect or ever will.
func (c *Client) WriteRecord(ctx context.Context, record event.ControlRecord) (event.Index, error) {
	request := wire.Encoder{Buffer: []byte{operationWrite}}
	record.Encode(&request)
	var reply []byte
	err := auth.GetGrant(ctx).RequireLease()
	if err == nil {
		reply, err = c.uplink.CallState(ctx, request.Buffer)
	}
	decoder := wire.NewDecoder(reply)
	version := event.Index(decoder.ReadUvarint())
	if err == nil {
		if err = decoder.Finish(); err == nil {
			return version, nil
		}
	}
	// Only these codes hold for all copies. After any other, an earlier copy may still commit.
	switch failure := problem.Convert(err, problem.OutcomeUnknown); failure.Code {
	case problem.StaleTicket, problem.VersionConflict, problem.TooLarge, problem.InvalidRequest:
		return 0, failure
	default:
		return 0, problem.Errorf(problem.OutcomeUnknown, "the write of %q was not acknowledged and may still take effect (%s); repeat it", record.Key, failure.Detail)
	}
}

// GetEntry returns problem.NotFound for an absent key. Like ListState, it omits attachments under KafkaGroupPrefix.
func (c *Client) GetEntry(ctx context.Context, key string) (service.StateEntry, error) {
	return c.readEntry(ctx, operationGet, key)
}

// GetWholeEntry is GetEntry with any attachment. It needs feature level 4.
func (c *Client) GetWholeEntry(ctx context.Context, key string) (service.StateEntry, error) {
	return c.readEntry(ctx, operationGetWhole, key)
}

func (c *Client) readEntry(ctx context.Context, operation uint8, key string) (service.StateEntry, error) {
	entries, err := c.readEntries(ctx, operation, key)
	if err != nil {
		return service.StateEntry{}, err
	} else if len(entries) == 0 {
		return service.StateEntry{}, problem.Errorf(problem.NotFound, "%q does not exist", key)
	}
	return entries[0], nil
}

// ListState returns the entries whose keys start with prefix, sorted by key.
func (c *Client) ListState(ctx context.Context, prefix string) ([]service.StateEntry, error) {
	operation, hasLimit := listOperations[service.GetListLimit(ctx)]
	if !hasLimit {
		return c.readEntries(ctx, operationList, prefix)
	}
	// A leader of wire version 3 refuses operationListMedium as invalid.
	entries, err := c.readEntries(ctx, operation, prefix)
	if errors.Is(err, problem.TooLarge) || errors.Is(err, problem.InvalidRequest) {
		return nil, service.ErrLargeList
	}
	return entries, err
}

func (c *Client) readEntries(ctx context.Context, operation uint8, key string) ([]service.StateEntry, error) {
	reply, err := c.callRead(ctx, operation, key)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	entries := decodeEntries(decoder)
	return entries, decoder.Finish()
}

func (c *Client) callRead(ctx context.Context, operation uint8, key string) ([]byte, error) {
	request := wire.Encoder{Buffer: []byte{operation}}
	request.PutString(key[:min(len(key), MaxKeyBytes+1)]) // Any longer key matches nothing either.
	return c.uplink.CallState(ctx, request.Buffer)
}
