package member

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/gossip"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

// Host is the part of a member that does not depend on its role. Its exported fields are immutable.
type Host struct {
	// Config always has Retained and an AdvertiseAddress, with the bound port if ListenAddress has port 0.
	Config     Config
	Identity   *transport.Identity
	Dialer     transport.Dialer
	Membership *gossip.Service
	Uplink     *uplink.Client
	Metrics    metrics.Registry
	State      *logstate.Client
	Scheduler  *background.Scheduler
	Drain      *service.DrainState
	// HTTPURL is where clients reach the HTTP API.
	HTTPURL string

	startTime       time.Time
	sockets         *sockets
	gossip          gossipSwitch
	crossZone       crossZoneMeter
	kafkaLosses     kafkaapi.LossReport
	kafkaSharedKeys kafkaapi.SharedKeyDetector
	// clientCounters count the connections of native, HTTP and Kafka clients.
	clientCounters struct{ native, http, kafka *service.ConnectionCounter }
	// log is nil before NewFeed.
	log           *feed.Log
	surveyWarning sync.Once
	// liveVoterCount counts the other voters that gossip lists as alive or suspect.
	liveVoterCount atomic.Int32
	// foreignSeedWarning, unless nil, names the seeds that are in other clusters.
	foreignSeedWarning atomic.Pointer[string]
}

// Open validates config and binds the member's ports. Nothing runs until Serve.
func Open(config Config) (*Host, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Retained = config.getRetainedState()
	identity, err := loadIdentity(config)
	if err != nil {
		return nil, err
	}
	bound, err := bindSockets(config)
	if err != nil {
		return nil, err
	}
	config.AdvertiseAddress = config.getAdvertiseAddress(getAddress(bound.native).Port)
	h := &Host{Config: config, Identity: identity, HTTPURL: bound.getHTTPURL(config), sockets: bound, startTime: time.Now()}
	h.Metrics, h.Scheduler = metrics.NewRegistry(), new(background.Scheduler)
	h.clientCounters.native, h.clientCounters.http = h.Metrics.NewConnectionCounter("native"), h.Metrics.NewConnectionCounter("http")
	h.clientCounters.kafka = h.Metrics.NewConnectionCounter("kafka")
	h.Drain = &service.DrainState{Timeout: config.DrainTimeout}
	h.Dialer = transport.Dialer{Identity: h.Identity, Resolver: config.Retained.resolver, SourceIP: bound.getSourceIP()}
	if err := h.requireClusterID(); err != nil {
		h.Close()
		return nil, err
	}
	if config.Role != service.RoleVoter {
		_ = identity.AdoptClusterID(config.ClusterID) // It has none yet.
	}

	gossipConfig := gossip.Config{
		Name: config.Name, Role: config.Role, Address: config.AdvertiseAddress, HTTPURL: h.HTTPURL, KafkaAddress: bound.getKafkaAddress(config),
		Zone: config.Zone, SeedAddresses: slices.Clone(config.JoinAddresses), Socket: bound.gossip, Dialer: h.Dialer, Logger: config.Logger,
	}
	for _, voter := range config.Voters {
		if voter.Name != config.Name {
			gossipConfig.SeedAddresses = append(gossipConfig.SeedAddresses, voter.Address)
		}
	}
	if err := gossipConfig.Validate(); err != nil {
		h.Close()
		return nil, err
	}
	h.Membership = gossip.New(gossipConfig)
	h.meterCrossZoneBytes()
	uplinkConfig := uplink.ClientConfig{
		Dialer:            h.Dialer,
		IsVoter:           config.Role == service.RoleVoter,
		FindVoterProcess:  config.FindVoterProcess,
		ListGateways:      h.listGateways,
		RelayMode:         config.RelayMode,
		MaxPendingBytes:   int(config.Memory.PendingBytes),
		ClientWindowBytes: int(config.ClientWindowBytes),
		Logger:            config.Logger,
	}
	if config.Role == service.RoleGateway {
		uplinkConfig.ReportSlowness, uplinkConfig.MaySuspendProcess = h.reportSlowness, true
		uplinkConfig.HasZone = config.Zone != ""
		uplinkConfig.GetPendingLimit = func() int { return int(config.Memory.ComputePendingBytes(budget.ClientDescriptors.CountHolders())) }
	}
	h.Uplink = uplink.NewClient(uplinkConfig)
	h.State = logstate.NewClient(h.Uplink)
	voterAddresses, liveVoters := map[string]string{}, map[string]bool{}
	h.Membership.Subscribe(func(changed service.Member) {
		if changed.Role == service.RoleVoter {
			liveVoters[changed.Name] = true
			if changed.State == service.Dead || changed.State == service.Left {
				delete(liveVoters, changed.Name)
			}
			h.liveVoterCount.Store(int32(len(liveVoters)))
		}
		// A refresh redials at once. For a suspicion report, every member would dial a voter that is down.
		if changed.Role == service.RoleVoter && (changed.State == service.Alive || changed.Address != voterAddresses[changed.Name]) {
			voterAddresses[changed.Name] = changed.Address
			h.Uplink.RefreshVoters()
		}
	})
	return h, nil
}

func (h *Host) listGateways() (all, zonePeers []service.Endpoint) {
	if h.Config.Zone != "" {
		zonePeers = h.Membership.GroupEndpointsByZone(service.RoleGateway)[h.Config.Zone]
	}
	return h.ListEndpoints(service.RoleGateway), zonePeers
}

func (h *Host) reportSlowness(evidence string) {
	h.Membership.ReportImpairment(h.Config.Name, service.ImpairmentSlow, evidence)
	// The uplink holds its mutex, and the log's destination may block.
	if evidence != "" {
		go h.Config.Logger.Warn(service.SlowGatewayWarning, "evidence", evidence)
	} else {
		go h.Config.Logger.Info("this gateway is no longer slower than its peers")
	}
}

// Close releases the ports. Call it after Serve has returned, or instead of Serve. It is idempotent.
func (h *Host) Close() { h.sockets.closeAll() }

// ListEndpoints is Membership.ListEndpoints, plus the configured voters that gossip does not
// know yet. The result must not be modified.
func (h *Host) ListEndpoints(role service.Role) []service.Endpoint {
	endpoints := h.Membership.ListEndpoints(role)
	if role != service.RoleVoter {
		return endpoints
	}
	for _, voter := range h.Config.Voters {
		index, isKnown := slices.BinarySearchFunc(endpoints, voter, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
		if !isKnown {
			endpoints = slices.Insert(slices.Clip(endpoints), index, voter) // Clip forces a copy of gossip's slice.
		}
	}
	return endpoints
}

// NewFeed returns this member's view of the committed log, which the role must Run.
// Call it before Serve. store is nil on gateways.
func (h *Host) NewFeed(store feed.Store, committed event.LogPosition) *feed.Log {
	h.log = feed.New(feed.Config{
		Role: h.Config.Role, Store: store, Committed: committed, TailBytes: h.Config.Memory.TailBytes, ColdBatchBytes: int(h.Config.Memory.ColdBatchBytes), Dialer: h.Dialer,
		GetStart: h.Uplink.GetLogStart, Confirmer: h.Uplink, GetLeadership: h.Uplink.GetLeadership, GetLeaderHash: h.Uplink.GetLeaderHash,
		ListEndpoints: h.listDialedEndpoints, Placement: h.Membership, Scheduler: h.Scheduler, Logger: h.Config.Logger,
	})
	h.Uplink.SetLog(h.log)
	h.Membership.Subscribe(func(changed service.Member) {
		if changed.State == service.Alive {
			h.log.ObserveRestart(service.Endpoint{Name: changed.Name, Address: changed.Address})
		}
	})
	return h.log
}

// listDialedEndpoints is ListEndpoints with the voters' own account of their addresses.
func (h *Host) listDialedEndpoints(role service.Role) []service.Endpoint {
	if role == service.RoleVoter {
		return h.Uplink.ListVoters()
	}
	return h.ListEndpoints(role)
}

// listHistoryWarnings names the members of other clusters that this one has met.
func (h *Host) listHistoryWarnings() []string {
	warnings := h.Uplink.ListWarnings()
	if h.log != nil {
		warnings = append(warnings, h.log.ListSourceWarnings()...)
	}
	if warning := h.foreignSeedWarning.Load(); warning != nil {
		warnings = append(warnings, *warning)
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

// GetBaseStatus returns the status that the uplink and gossip imply: serving, and ready while the
// leader can serve it. Each role overrides what it knows better.
func (h *Host) GetBaseStatus() service.Status {
	leadership := h.Uplink.GetLeadership()
	status := service.Status{
		Name: h.Config.Name, Role: h.Config.Role, Version: service.GetVersion(), State: service.StateServing, UptimeMilliseconds: time.Since(h.startTime).Milliseconds(),
		Zone: h.Config.Zone, EndOffset: h.Uplink.GetEndOffset(), WaitingFor: []string{}, Origin: h.Uplink.GetOrigin(), Warnings: h.listHistoryWarnings(),
	}
	status.SetLeadership(leadership)
	status.StartOffset = h.Uplink.GetLogStart().EndOffset
	if status.Role != service.RoleVoter {
		status.Voters, status.Assignments = h.Uplink.ListVoters(), h.Uplink.ListAssignments()
	}
	// A follower serves only reads, which need no commit.
	status.IsReady = status.HasQuorum || status.IsCommitStalled && status.Role == service.RoleFollower
	if clusterID := h.Identity.ClusterID(); !clusterID.IsZero() {
		status.ClusterID = clusterID.String()
	}
	if leadership.HasQuorum {
		return status
	}
	for _, peer := range h.Membership.ListMembers() {
		if peer.Role == service.RoleVoter && peer.State != service.Alive {
			status.WaitingFor = append(status.WaitingFor, peer.Name)
		}
	}
	if len(h.ListEndpoints(service.RoleVoter)) == 0 && h.foreignSeedWarning.Load() == nil {
		status.Warnings = append(status.Warnings, "this member has not found a voter yet; check that --join has the --listen address of a running member")
	}
	return status
}
