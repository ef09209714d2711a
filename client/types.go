package client

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

type (
	// Offset numbers events from 0, without gaps.
	Offset = event.Offset
	// Timestamp is nanoseconds since the Unix epoch. Its Time method returns a time.Time.
	Timestamp = event.Timestamp
	// Event is what a producer stores: Data, and an optional Key, Topic, Headers, ProducerTime and ProducerPartition.
	// In a versioned topic it needs a Version, which is 1 more than that of [Client.ReadLast].
	// Nil Data is stored as empty; IsDataNull makes it a tombstone. A nil Key is none.
	Event = event.Event
	// ProducerTime is the time that a producer states for an event. The zero value is none.
	ProducerTime = event.ProducerTime
	// Header is a Name and a Value, which is null if it is empty and IsValueNull is set. Names may repeat.
	Header = event.Header
	// Record is a committed Event with its Offset, RequestID, Timestamp and Writer, which is the name of the token that appended it.
	Record = event.Record
	// Receipt locates a committed append by its first Offset and its event Count. Duplicate is
	// true if an earlier attempt stored it, which may be an attempt of the same call.
	Receipt = event.Receipt

	// ReadRequest selects a page by From or Since, Until, Limit, Wait, Consistency, MinEndOffset and Filter.
	// A Limit of zero selects [DefaultReadLimit].
	ReadRequest = service.ReadRequest
	// Filter selects events by Topic, Partitions, Key, KeyPrefix and all of Headers, where a nil Value
	// matches any value. A nil Key is no condition.
	Filter = event.Filter
	// PartitionSet selects the Indexes, from 0, among Count partitions. Workers that use one Count and
	// divide the indexes get each event once.
	PartitionSet = event.PartitionSet
	// Partition is the index of a partition.
	Partition = event.Partition
	// Consistency selects how current a read must be.
	Consistency = service.Consistency

	// Status is one member's view of itself and of the leader.
	Status = service.Status
	// CatchUpProgress describes a member's running copy of history.
	CatchUpProgress = service.CatchUpProgress
	// Member is one member as another sees it.
	Member = service.Member
	// ElectionReport holds Elections, oldest first, and the UnreachableVoters whose events are missing.
	ElectionReport = service.ElectionReport
	// Election is one episode in which leadership changed, or could have.
	Election = service.Election
	// ElectionOutcome is "elected", "transferred", "declined", "tolerated" or "unresolved".
	ElectionOutcome = service.ElectionOutcome
	// ElectionEvent is one observation or decision of one voter.
	ElectionEvent = service.ElectionEvent
	// LeaderEvidence is what a voter observed of a silent leader.
	LeaderEvidence = service.LeaderEvidence
	// SuspicionReport is one member's evidence against another.
	SuspicionReport = service.SuspicionReport
	// Accusation is an alias of SuspicionReport.
	Accusation = SuspicionReport
	// Impairment is a report that a live member is late, lossy, starved, slow or without UDP.
	Impairment = service.Impairment
	// Role is "voter", "follower" or "gateway".
	Role = service.Role
	// State is "leader", "replica", "candidate", "recovering" or "serving".
	State = service.State
	// Liveness is "alive", "suspect", "dead" or "left".
	Liveness = service.Liveness
	// Attestation is an operator's statement that lets a waiting voter proceed.
	Attestation = service.Attestation
)

// NewProducerTime takes milliseconds since the Unix epoch. A negative value gives the zero ProducerTime.
func NewProducerTime(unixMilli int64) ProducerTime { return event.NewProducerTime(unixMilli) }

// The consistency levels.
const (
	// ConsistencyDefault is ConsistencyFollower on followers and ConsistencyLeader elsewhere.
	ConsistencyDefault = service.ConsistencyDefault
	// ConsistencyLeader includes every append acknowledged to any client before the read began.
	ConsistencyLeader = service.ConsistencyLeader
	// ConsistencyFollower may lag, but includes all that this client has appended or read.
	ConsistencyFollower = service.ConsistencyFollower
)

// The attestations.
const (
	// AttestNotRestored states that the voter's disk was not restored from an image.
	AttestNotRestored = service.AttestNotRestored
)

// Limits on one append.
const (
	MaxRequestIDBytes = event.MaxRequestIDBytes
	MaxEventBytes     = event.MaxEventBytes
	MaxAppendBytes    = event.MaxAppendBytes
	MaxAppendEvents   = event.MaxAppendEvents
)

// ClusterCommand is an order of `quorlog cluster`, such as ClusterCommand{Action: "create"}.
type ClusterCommand = service.ClusterCommand
