// Package service defines what a member offers to its APIs. The roles implement these
// interfaces, and each API package translates one protocol to them.
package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
)

// DefaultTimeout is the deadline of a request that does not set one.
const DefaultTimeout = 5 * time.Second

// Backend is everything that an API can ask of a member. Errors are *problem.Error.
type Backend struct {
	Appender
	Reader
	RequestFinder
	CursorStore
	TopicRegistry
	ConditionStore
	SettingStore
	PartitionEndFinder
	Inspector
	ElectionReporter
	ReplicaReporter
	Recoverer
	ClusterCommander
	LeadershipTransferrer
	VoterAssigner
	Trimmer
	QuotaAcquirer
	UsageReporter
	// GetLogStart, unless nil, returns the last trimmed batch that this member knows of. It does not block.
	GetLogStart  func() event.LogPosition
	HistoryGuard HistoryGuard
	Resources    *budget.Resources
	// Drain may be nil.
	Drain *DrainState
	// ReadSupport may be nil.
	ReadSupport *ReadSupport
	// GetGatewayHealth is nil except on a gateway.
	GetGatewayHealth func() GatewayHealth
	// IsKafkaConsumerMissing answers another member that selects the brokers of a Kafka client. It does not block, and may be nil.
	IsKafkaConsumerMissing func(routingKey uint64) bool
	// ListSharedKafkaKeys does too, with the routing keys that many hosts use. It may be nil.
	ListSharedKafkaKeys func() []uint64
	// HTTPConnections and KafkaConnections may be nil.
	HTTPConnections, KafkaConnections *ConnectionCounter
	// Authenticator is nil on a member without credentials.
	Authenticator *auth.Authenticator
}

// AppendCallback receives the result of an append, exactly once. It may run on any goroutine,
// also before Append returns, and must not block.
type AppendCallback func(receipt event.Receipt, err error)

// Appender stores appends.
type Appender interface {
	// Append calls callback by deadline. It never blocks, except for 1 ms on a saturated leader.
	// With any error code other than problem.OutcomeUnknown, this attempt will never be stored.
	Append(request event.Append, deadline time.Time, callback AppendCallback)
}

// RequestFinder looks up committed request IDs.
type RequestFinder interface {
	// FindRequest sees every append acknowledged before the call. It returns
	// problem.NotFound if requestID has not committed.
	FindRequest(ctx context.Context, requestID string) (event.Receipt, error)
}

// OffsetFinder is implemented by a RequestFinder whose log may have an archive.
type OffsetFinder interface {
	// FindRequestAt is FindRequest that reads no archive if the index has the 64-bit hash of requestID
	// at expectedOffset. While the archived index is unreadable, a match of its summary suffices. The receipt's Count is then 0.
	FindRequestAt(ctx context.Context, requestID string, expectedOffset event.Offset) (event.Receipt, error)
}

// FindRequestAt uses finder as an OffsetFinder if it is one.
func FindRequestAt(ctx context.Context, finder RequestFinder, requestID string, expectedOffset event.Offset) (event.Receipt, error) {
	if finder, isOffsetFinder := finder.(OffsetFinder); isOffsetFinder {
		return finder.FindRequestAt(ctx, requestID, expectedOffset)
	}
	return finder.FindRequest(ctx, requestID)
}

// CommitConfirmer obtains the commit position from a leader that a quorum has confirmed.
type CommitConfirmer interface {
	// ConfirmCommit returns a committed log position that covers everything committed before the call.
	ConfirmCommit(ctx context.Context) (event.LogPosition, error)
}

// Reader serves committed events.
type Reader interface {
	// Read returns an empty page only after confirming the end of the log with the leader.
	// The deadline of ctx must allow for request.Wait.
	Read(ctx context.Context, request ReadRequest) (Page, error)
	// OpenTail returns the pages that start at from, until ctx ends. The caller must close the result.
	OpenTail(ctx context.Context, from event.Offset) Tail
}

// Inspector reports the member's own view. It needs no quorum and never blocks.
type Inspector interface {
	GetStatus() Status
	ListMembers() []Member
}

// Attestation is an operator's statement that lets a waiting voter proceed.
type Attestation string

// AttestNotRestored states that the voter's disk was not restored from an image.
const AttestNotRestored Attestation = "not_restored"

// Recoverer accepts attestations. Members other than waiting voters return problem.InvalidRequest.
type Recoverer interface {
	Attest(attestation Attestation) error
}
