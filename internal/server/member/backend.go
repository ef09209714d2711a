package member

import (
	"cmp"
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/state/conditionstore"
	"github.com/quorlog/quorlog/internal/state/cursor"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/setting"
	"github.com/quorlog/quorlog/internal/state/topic"
	"github.com/quorlog/quorlog/internal/write/throttle"
)

func (h *Host) newBackend(role Role) (_ service.Backend, runQuotas func(context.Context)) {
	resources := budget.NewResources(h.Config.Memory.GetClientLimits())
	appender := h.Metrics.InstrumentAppender(cmp.Or[chain.Appender](role.Appender, h.Uplink), &resources.CPURefusalCount)
	h.Identity.HasPendingAppends = func() bool { return appender.CountAppends().PendingCount > 0 }
	// The wait for a quota is no part of the measured wait, or one throttled producer would raise the p99 of the cluster.
	throttled := throttle.NewAppender(appender, h.Uplink, int(h.Config.Memory.PendingBytes/quotaMemoryDivisor))
	h.Metrics.RegisterQuotaRefusals(throttled.CountRefusals)
	adapter := roleAdapter{host: h, getStatus: role.GetStatus, countAppends: func() *service.AppendCounts {
		counts := appender.CountAppends()
		counts.FailedCount += throttled.CountFailures()
		return counts
	}}
	backend := service.Backend{Appender: throttled, Reader: role.Reader, RequestFinder: h.Uplink, Inspector: adapter, Recoverer: role.Recoverer, Resources: resources}
	backend.QuotaAcquirer, backend.UsageReporter = throttled, adapter
	if role.AddCursorStatus != nil {
		backend.Inspector = cursorInspector{Inspector: adapter, addCursorStatus: role.AddCursorStatus}
	}
	backend.TopicRegistry = topic.NewRegistry(h.State, h.Uplink, h.Identity.FeatureLevel)
	backend.ConditionStore = conditionstore.Store{State: h.State, Log: h.Uplink, GetFeatureLevel: h.Identity.FeatureLevel, GetClusterID: h.Identity.ClusterID}
	backend.SettingStore = setting.Store{State: h.State, Role: h.Config.Role, GetFeatureLevel: h.Identity.FeatureLevel}
	backend.PartitionEndFinder = logstate.EndFinder{Uplink: h.Uplink, GetFeatureLevel: h.Identity.FeatureLevel}
	cursors := cursor.Store{State: h.State, Log: h.Uplink, GetFeatureLevel: h.Identity.FeatureLevel}
	backend.CursorStore = cursor.PartitionLagStore{Store: cursors, Ends: backend.PartitionEndFinder}
	backend.HistoryGuard = service.HistoryGuard{GetClusterID: h.Identity.ClusterID, AllowsUnpinnedReads: h.Config.AllowsUnpinnedReads}
	backend.ReadSupport = &service.ReadSupport{KeyIndex: role.KeyIndex, Topics: backend.TopicRegistry, PartitionEnds: backend.PartitionEndFinder, Versions: backend.ConditionStore}
	backend.ReadSupport.AdvanceLogTime = (&logstate.TimeAdvancer{State: h.State}).AdvanceLogTime
	backend.ReadSupport.GetLogStart = h.Uplink.GetLogStart
	backend.Authenticator = h.Identity.Authenticator
	backend.HTTPConnections, backend.KafkaConnections = h.clientCounters.http, h.clientCounters.kafka
	backend.Drain = h.Drain
	backend.ElectionReporter = &electionReporter{host: h, listOwnEvents: role.ListElectionEvents}
	backend.ReplicaReporter = &replicaReporter{host: h, inspector: backend.Inspector}
	backend.LeadershipTransferrer = cmp.Or[service.LeadershipTransferrer](role.Transferrer, &adapter)
	backend.VoterAssigner = cmp.Or[service.VoterAssigner](role.Assigner, &adapter)
	backend.Trimmer, backend.GetLogStart = cmp.Or[service.Trimmer](role.Trimmer, &adapter), h.Uplink.GetLogStart
	backend.ClusterCommander = cmp.Or[service.ClusterCommander](role.ClusterCommander, &adapter)
	if h.Config.Role == service.RoleFollower {
		backend.Appender = adapter
	}
	if h.Config.Role == service.RoleGateway {
		backend.GetGatewayHealth = h.Uplink.GetHealth
	}
	if role.Recoverer == nil {
		backend.Recoverer = adapter
	}
	return backend, throttled.Run
}

// cursorInspector is a voter's service.Inspector and service.CursorReporter.
type cursorInspector struct {
	service.Inspector
	addCursorStatus func(*service.Status)
}

func (i cursorInspector) AddCursorStatus(status *service.Status) { i.addCursorStatus(status) }

// roleAdapter is the service.Inspector, and refuses the requests that a role does not serve.
type roleAdapter struct {
	host         *Host
	getStatus    func() service.Status
	countAppends func() *service.AppendCounts
}

func (a roleAdapter) GetStatus() service.Status {
	status := a.host.addVersionStatus(a.host.addSecurityStatus(a.getStatus()))
	// `quorlog status` asks only voters, so the leader warns for the other members.
	status.Warnings = append(status.Warnings, a.host.Membership.ListWarnings(status.State == service.StateLeader)...)
	status.Warnings = append(status.Warnings, a.host.kafkaLosses.ListWarnings()...)
	status.CrossZoneSentBytes = a.host.crossZone.countBytes()
	if a.host.Drain.IsAnnounced() {
		status.IsDraining, status.IsReady = true, false
	}
	if status.Role != service.RoleFollower {
		status.Appends = a.countAppends()
	}
	return status
}

func (a roleAdapter) ListMembers() []service.Member { return a.host.Membership.ListMembers() }

func (a roleAdapter) Append(_ event.Append, _ time.Time, callback service.AppendCallback) {
	callback(event.Receipt{}, problem.Errorf(problem.InvalidRequest,
		"%s is a follower and serves only reads; send appends to a gateway or a voter, whose addresses `quorlog members` and GET /v1/members list", a.host.Config.Name))
}

func (a roleAdapter) Attest(service.Attestation) error {
	return problem.Errorf(problem.InvalidRequest, "%s is a %s; send the attestation to a waiting voter", a.host.Config.Name, a.host.Config.Role)
}

func (a roleAdapter) TransferLeadership(context.Context, string) (string, error) {
	return "", problem.Errorf(problem.InvalidRequest, "%s is a %s; send the transfer to the leader", a.host.Config.Name, a.host.Config.Role)
}

func (a roleAdapter) AssignVoter(context.Context, service.AssignRequest) (service.AssignProgress, error) {
	return service.AssignProgress{}, problem.Errorf(problem.InvalidRequest, "%s is a %s; send the assignment to a voter", a.host.Config.Name, a.host.Config.Role)
}

func (a roleAdapter) TrimLog(context.Context, service.TrimRequest, event.IdempotencyToken) (service.TrimResult, error) {
	return service.TrimResult{}, problem.Errorf(problem.InvalidRequest, "%s is a %s; send the trim to a voter", a.host.Config.Name, a.host.Config.Role)
}

func (a roleAdapter) RunClusterCommand(context.Context, service.ClusterCommand) error {
	return problem.Errorf(problem.InvalidRequest, "%s is a %s; send the command to the voters", a.host.Config.Name, a.host.Config.Role)
}
