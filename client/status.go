package client

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

type (
	// Role is "voter", "follower" or "gateway".
	Role = service.Role
	// State is "leader", "replica", "candidate", "recovering" or "serving".
	State = service.State
	// Term numbers leaderships from 1. A term has at most one leader.
	Term = event.Term
	// Index numbers the log's batches from 1.
	Index = event.Index
	// FeatureLevel selects the formats and features that a cluster uses.
	FeatureLevel = wire.FeatureLevel
)

// Status is one member's view of itself and of the leader. docs/openapi.yaml describes the fields of its nested reports.
type Status struct {
	Name  string `json:"name"`
	Role  Role   `json:"role"`
	State State  `json:"state"`
	// Zone is the member's --zone.
	Zone string `json:"zone,omitempty"`
	// CrossZoneSentBytes counts what this process has sent over TCP to members of other zones.
	CrossZoneSentBytes uint64 `json:"cross_zone_sent_bytes,omitempty"`
	// Version is that of the member's binary.
	Version string `json:"version"`
	// UptimeMilliseconds is the member's monotonic clock when it took this status.
	UptimeMilliseconds int64 `json:"uptime_ms,omitempty"`
	// FeatureLevel is the cluster's, as far as this member knows. MaxFeatureLevel is the highest that its binary supports.
	FeatureLevel    FeatureLevel `json:"feature_level,omitempty"`
	MaxFeatureLevel FeatureLevel `json:"max_feature_level,omitempty"`
	// Leader is nil while the member knows no leader.
	Leader    *string `json:"leader"`
	Term      Term    `json:"term"`
	EndOffset Offset  `json:"end_offset"`
	// StartOffset is the first offset that no trim has removed.
	StartOffset Offset `json:"start_offset"`
	// HasQuorum is true while the member knows a leader whose commits are not stalled.
	HasQuorum bool `json:"has_quorum"`
	// IsCommitStalled is true while no majority stores the leader's batches. The leader then refuses new appends.
	IsCommitStalled bool `json:"commit_stalled,omitempty"`
	// IsLinkCongested is true while the leader's link is too small for a copy of the log to each voter.
	IsLinkCongested bool `json:"link_congested,omitempty"`
	// IsSuperseded is true while the cluster refuses every write, because another one has replaced it.
	IsSuperseded bool `json:"superseded,omitempty"`
	// CommitBlockers is set on the leader while IsCommitStalled is.
	CommitBlockers []service.CommitBlocker `json:"commit_blockers,omitempty"`
	// SlowVoters is set on voters. It lists those that a majority now measures as slower than another voter.
	SlowVoters []service.SlowVoter `json:"slow_voters,omitempty"`
	// TransferHoldDownSeconds is, on voters, how long a slow leader would not transfer leadership.
	TransferHoldDownSeconds int64 `json:"transfer_hold_down_seconds,omitempty"`
	// WaitingFor names the voters whose absence blocks this member. It is never nil.
	WaitingFor []string `json:"waiting_for"`
	// IsReady is true when the member can serve the requests of its role.
	IsReady bool `json:"ready"`
	// IsDraining is true from a member's SIGTERM until it exits. It then serves, and is not ready.
	IsDraining bool `json:"draining,omitempty"`
	// ClusterID is empty until the member knows it.
	ClusterID string `json:"cluster_id"`
	// AllowsUnpinnedReads is true if the member runs with --allow-unpinned-reads.
	AllowsUnpinnedReads bool `json:"allows_unpinned_reads,omitempty"`
	// Voters has the voters at the addresses that this member uses.
	Voters []service.Endpoint `json:"voters,omitempty"`
	// Assignments is indexed by slot.
	Assignments service.VoterAssignments `json:"assignments,omitempty"`
	// Learners are the voter processes that are connected to this voter, and have no slot's name and address.
	Learners []service.Endpoint `json:"learners,omitempty"`
	// Settings is a voter's own copy, which needs no quorum and may be stale.
	Settings []Setting `json:"settings,omitempty"`
	// Warnings each name a condition that needs an operator, and its remedy.
	Warnings []string `json:"warnings,omitempty"`
	// IsDamaged is true on a voter that knows of damage in its log or its replicated state. Members up to v0.4.0 omit it.
	IsDamaged bool `json:"damaged,omitempty"`
	// AwaitsCreation is true on a voter that knows of no cluster, and has not been ordered to form one.
	AwaitsCreation bool `json:"awaits_creation,omitempty"`
	// Fork is set on a voter that `quorlog cluster fork` can fork, or has forked.
	Fork *service.ForkStatus `json:"fork,omitempty"`
	// AcceptedAttestation is the attestation that this waiting voter would act on, if any.
	AcceptedAttestation Attestation `json:"accepted_attestation,omitempty"`
	// CommitLatency is set on a leader that committed batches in the last 2 s.
	CommitLatency *service.LatencySummary `json:"commit_latency,omitempty"`
	// Appends is set on voters and gateways.
	Appends *service.AppendCounts `json:"appends,omitempty"`
	// Cursors is a voter's own copy, which needs no quorum and may be stale.
	Cursors []CursorStatus `json:"cursors,omitempty"`
	// CatchUp is set while the member copies history.
	CatchUp *CatchUpProgress `json:"catch_up,omitempty"`
	// Archive is set on voters that have an archive.
	Archive *service.ArchiveStatus `json:"archive,omitempty"`
	// KeyIndex is set on followers.
	KeyIndex *service.KeyIndexStatus `json:"key_index,omitempty"`
	// Credentials is nil on a member without credentials.
	Credentials *service.CredentialsStatus `json:"credentials,omitempty"`
}

// CatchUpProgress describes a member's running copy of history.
type CatchUpProgress = struct {
	EndOffset        Offset  `json:"end_offset"`
	TargetEndOffset  Offset  `json:"target_end_offset"`
	CopiedBytes      int64   `json:"copied_bytes"`
	BytesFromLeader  int64   `json:"bytes_from_leader"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}
