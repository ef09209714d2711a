// Package service defines what a member offers to its APIs. The roles implement these
// interfaces, and each API package translates one protocol to them.
package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/event"
)

// DefaultTimeout is the deadline of a request that does not set one.
const DefaultTimeout = 5 * time.Second

// Backend is everything that an API can ask of a member. Errors are *problem.Error.
type Backend struct {
	Appender
	Reader
	RequestFinder
	StateStore
	CursorStore
	Inspector
	ElectionReporter
	ReplicaReporter
	Recoverer
	LeadershipTransferrer
	HistoryGuard HistoryGuard
	// Authenticator is nil on a member without credentials.
	Authenticator *auth.Authenticator
}

// AppendCallback receives the result of an append, exactly once. It may run on any goroutine,
// also before Append returns, and must not block.
type AppendCallback func(receipt event.Receipt, err error)

// Appender stores appends.
type Appender interface {
	// Append never blocks, and calls callback by deadline. With any error code other than
	// problem.OutcomeUnknown, this attempt will never be stored.
	Append(request event.Append, deadline time.Time, callback AppendCallback)
}

// RequestFinder looks up committed request IDs.
type RequestFinder interface {
	// FindRequest sees every append acknowledged before the call. It returns
	// problem.NotFound if requestID has not committed.
	FindRequest(ctx context.Context, requestID string) (event.Receipt, error)
}

// CommitConfirmer obtains the commit position from a leader that a quorum has confirmed.
type CommitConfirmer interface {
	// ConfirmCommit returns a committed tip that covers everything committed before the call.
	ConfirmCommit(ctx context.Context) (event.Tip, error)
}

// Consistency selects how current a read must be.
type Consistency uint8

// The consistency levels.
const (
	// ConsistencyDefault is ConsistencyFollower on followers and ConsistencyLeader elsewhere.
	ConsistencyDefault Consistency = iota
	// ConsistencyLeader includes every append acknowledged before the read began.
	ConsistencyLeader
	// ConsistencyFollower may lag.
	ConsistencyFollower
)

// ReadRequest selects a page of events.
type ReadRequest struct {
	From event.Offset
	// Since, unless zero, replaces From with the first offset whose timestamp is not before it.
	Since time.Time
	// Limit is the maximum event count, at least 1. A page is also bounded in bytes.
	Limit int
	// Wait is how long to wait for the first event before returning an empty page.
	Wait        time.Duration
	Consistency Consistency
	// MinEndOffset delays the answer until the member's committed log reaches it.
	MinEndOffset event.Offset
	// Filter selects events on the server. Package readfilter applies it; a Reader ignores it.
	Filter event.Filter
}

// Page holds the committed events with offsets in [From, NextOffset).
type Page struct {
	// Batches are consecutive and cover the page. The first and last may hold other events too.
	Batches []event.Batch
	// Selection replaces Batches in a filtered page, and is otherwise nil.
	Selection  *event.Selection
	From       event.Offset
	NextOffset event.Offset
	// EndOffset is the exclusive end of the committed log as the member knows it.
	EndOffset event.Offset
	// IsLeaderRead is true when the read had ConsistencyLeader.
	IsLeaderRead bool
}

// Reader serves committed events.
type Reader interface {
	// Read returns an empty page only after confirming the end of the log with the leader.
	// The deadline of ctx must allow for request.Wait.
	Read(ctx context.Context, request ReadRequest) (Page, error)
	// Tail calls deliver with consecutive pages that start at from, and with an empty page
	// about once a second while the log is idle. It returns deliver's error, ctx's error, or
	// problem.Lagging once the member has been cut off from the leader for 5 s.
	Tail(ctx context.Context, from event.Offset, deliver func(Page) error) error
}

// Inspector reports the member's own view. It needs no quorum and never blocks.
type Inspector interface {
	GetStatus() Status
	ListMembers() []Member
}

// Attestation is an operator's statement that lets a waiting voter proceed.
type Attestation string

// The attestations of `quorlog recover`.
const (
	// AttestNotRestored states that the voter's disk was not restored from an image.
	AttestNotRestored Attestation = "not_restored"
	// AttestTakeover states that the machine that had this voter's name is permanently lost.
	AttestTakeover Attestation = "takeover"
)

// Recoverer accepts attestations. Members other than waiting voters return problem.InvalidRequest.
type Recoverer interface {
	Attest(attestation Attestation) error
}
