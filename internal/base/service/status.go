package service

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Role is the job of a member.
type Role string

// The roles.
const (
	RoleVoter    Role = "voter"
	RoleFollower Role = "follower"
	RoleGateway  Role = "gateway"
)

// State is what a member is doing in its role.
type State string

// The states. Followers and gateways are StateRecovering or StateServing.
const (
	StateLeader     State = "leader"
	StateReplica    State = "replica"
	StateCandidate  State = "candidate"
	StateRecovering State = "recovering"
	StateServing    State = "serving"
)

// Status is the body of GET /v1/status.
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
	FeatureLevel    wire.FeatureLevel `json:"feature_level,omitempty"`
	MaxFeatureLevel wire.FeatureLevel `json:"max_feature_level,omitempty"`
	// Leader is nil while the member knows no leader.
	Leader    *string      `json:"leader"`
	Term      event.Term   `json:"term"`
	EndOffset event.Offset `json:"end_offset"`
	// StartOffset is the first offset that no trim has removed.
	StartOffset event.Offset `json:"start_offset"`
	// HasQuorum is true while the member knows a leader whose commits are not stalled.
	HasQuorum bool `json:"has_quorum"`
	// IsCommitStalled is as in Leadership.
	IsCommitStalled bool `json:"commit_stalled,omitempty"`
	// IsLinkCongested is as in Leadership.
	IsLinkCongested bool `json:"link_congested,omitempty"`
	// IsSuperseded is as in Leadership.
	IsSuperseded bool `json:"superseded,omitempty"`
	// CommitBlockers is set on the leader while IsCommitStalled is.
	CommitBlockers []CommitBlocker `json:"commit_blockers,omitempty"`
	// SlowVoters is set on voters. It lists those that a majority now measures as slower than another voter.
	SlowVoters []SlowVoter `json:"slow_voters,omitempty"`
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
	// AllowsUnpinnedReads is as in HistoryGuard. Only the native API reports it, because its clients apply the guard.
	AllowsUnpinnedReads bool `json:"allows_unpinned_reads,omitempty"`
	// Origin is nil while the member follows no leader. It is sent only in a clientproto.Discovery.
	Origin *LeaderIdentity `json:"-"`
	// Voters has the voters at the addresses that this member uses.
	Voters []Endpoint `json:"voters,omitempty"`
	// Assignments is indexed by slot.
	Assignments VoterAssignments `json:"assignments,omitempty"`
	// Learners are the voter processes that are connected to this voter, and have no slot's name and address.
	Learners []Endpoint `json:"learners,omitempty"`
	// Settings is a voter's own copy, which needs no quorum and may be stale.
	Settings []Setting `json:"settings,omitempty"`
	// Warnings each name a condition that needs an operator, and its remedy.
	Warnings []string `json:"warnings,omitempty"`
	// IsDamaged is true on a voter that knows of damage in its log or its replicated state. Members up to v0.4.0 omit it.
	IsDamaged bool `json:"damaged,omitempty"`
	// AwaitsCreation is true on a voter that knows of no cluster, and has not been ordered to form one.
	AwaitsCreation bool `json:"awaits_creation,omitempty"`
	// Fork is set on a voter that `quorlog cluster fork` can fork, or has forked.
	Fork *ForkStatus `json:"fork,omitempty"`
	// AcceptedAttestation is the attestation that this waiting voter would act on, if any.
	AcceptedAttestation Attestation `json:"accepted_attestation,omitempty"`
	// CommitLatency is set on a leader that committed batches in the last 2 s.
	CommitLatency *LatencySummary `json:"commit_latency,omitempty"`
	// Appends is set on voters and gateways.
	Appends *AppendCounts `json:"appends,omitempty"`
	// Cursors is a voter's own copy, which needs no quorum and may be stale.
	Cursors []CursorStatus `json:"cursors,omitempty"`
	// CatchUp is set while the member copies history.
	CatchUp *CatchUpProgress `json:"catch_up,omitempty"`
	// Archive is set on voters that have an archive.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// KeyIndex is set on followers.
	KeyIndex *KeyIndexStatus `json:"key_index,omitempty"`
	// Credentials is nil on a member without credentials.
	Credentials *CredentialsStatus `json:"credentials,omitempty"`
}

// SetLeadership sets Leader, Term, HasQuorum, IsCommitStalled, IsLinkCongested and IsSuperseded.
func (s *Status) SetLeadership(leadership Leadership) {
	s.Leader, s.Term = nil, leadership.Term
	if leadership.HasQuorum {
		s.Leader = &leadership.Leader
	}
	s.HasQuorum, s.IsCommitStalled = leadership.HasQuorum && !leadership.IsCommitStalled, leadership.IsCommitStalled
	s.IsLinkCongested, s.IsSuperseded = leadership.IsLinkCongested, leadership.IsSuperseded
}

// CommitBlocker is a voter that a stalled commit waits for.
type CommitBlocker struct {
	Name string `json:"name"`
	// Cause is "unreachable", "disk_full", "disk_stalled", "path_blocked" or "catching_up".
	Cause string `json:"cause"`
}

// CatchUpProgress describes a running copy of history.
type CatchUpProgress = struct {
	EndOffset        event.Offset `json:"end_offset"`
	TargetEndOffset  event.Offset `json:"target_end_offset"`
	CopiedBytes      int64        `json:"copied_bytes"`
	BytesFromLeader  int64        `json:"bytes_from_leader"`
	BytesPerSecond   float64      `json:"bytes_per_second"`
	RemainingSeconds float64      `json:"remaining_seconds"`
}

// Leadership is what a member knows of the leader.
type Leadership struct {
	Term event.Term
	// Leader is empty while no leader is known.
	Leader string
	// HasQuorum is true while that leader is believed to reach a majority.
	HasQuorum bool
	// IsCommitStalled is true while no majority stores that leader's batches. The leader then refuses
	// new appends, and still answers queries.
	IsCommitStalled bool
	// IsLinkCongested is true while that leader's link is too small for a copy of the log to each voter.
	IsLinkCongested bool
	// IsSuperseded is true while the cluster refuses every write, because another one has replaced it.
	IsSuperseded bool
	// Commit is a recent committed log position. It is a hint that may be stale.
	Commit event.LogPosition
}

// LatencySummary describes recent durations.
type LatencySummary struct {
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// AppendCounts describes the appends that clients have sent to one member since it started.
type AppendCounts struct {
	// AcknowledgedByWait maps a rounded wait in microseconds, from arrival to receipt, to a number of appends.
	AcknowledgedByWait map[int64]uint64 `json:"acknowledged_by_wait_us"`
	// FailedCount includes refusals and unknown outcomes.
	FailedCount uint64 `json:"failed_count"`
	// PendingCount is the number that have no answer yet.
	PendingCount uint64 `json:"pending_count"`
}

// ReducedStatusWarning marks a Status that has only Name, Role, State and WaitingFor.
const ReducedStatusWarning = "this member has reached no voter with data and cannot check the token for revocation, so only name, role, state and waiting_for are set; run `quorlog status` with the admin directory for the rest"

// DamageWarningPart occurs in Status.Warnings of a voter that knows of damage in its log. Members up to v0.4.0 state and detect damage only by it.
const DamageWarningPart = "are damaged"

// WarmUpWarning is in Status.Warnings after a voter starts, and while it rebuilds its index or completes it after a catch-up.
const WarmUpWarning = "this voter is prefaulting its heap, or loading or rebuilding its request ID index; wait until it is ready before you stop another"
