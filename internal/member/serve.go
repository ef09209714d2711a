package member

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/cursor"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/httpapi"
	"github.com/quorlog/quorlog/internal/nativeapi"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

// drainTimeout lets an append with the default deadline get its answer during shutdown.
const drainTimeout = service.DefaultTimeout + time.Second

// Role is what a voter, follower or gateway adds to its Host.
type Role struct {
	Reader service.Reader
	// Appender is nil except on voters.
	Appender chain.Appender
	// GetStatus never blocks, and works from the start of Serve.
	GetStatus func() service.Status
	// Recoverer is nil except on voters.
	Recoverer service.Recoverer
	// Transferrer is nil except on voters.
	Transferrer service.LeadershipTransferrer
	// ListElectionEvents is nil except on voters.
	ListElectionEvents func() []service.ElectionEvent
	// Handlers serve the role's channels. The Host adds those of clients and gossip.
	Handlers transport.Handlers
}

// Serve runs gossip, the uplink, the APIs and role.Handlers until ctx ends or the HTTP listener
// fails. It then answers the requests in flight, and only afterwards stops the rest.
func (h *Host) Serve(ctx context.Context, role Role) error {
	backend := h.newBackend(role)
	h.Metrics.RegisterStatus(backend)
	if h.Config.DataDirectory != "" {
		h.Metrics.RegisterDisk(h.Config.DataDirectory)
	}
	nativeServer := nativeapi.NewServer(backend, h.Config.Logger)
	handlers := transport.Handlers{transport.ChannelClient: nativeServer.ServeConn, transport.ChannelMembership: h.Membership.ServeConn}
	maps.Copy(handlers, role.Handlers)

	// Gossip stops before the transport. Observers that found the port closed before they heard
	// of the departure would declare this member dead.
	defer StartComponent(func(ctx context.Context) { transport.Serve(ctx, h.sockets.native, h.Identity, handlers) })()
	defer StartComponent(h.Uplink.Run)()
	defer StartComponent(h.runGossip)()
	defer StartComponent(h.maintainCredentials)()
	h.Config.Logger.Info("listening", "role", h.Config.Role, "address", h.Config.AdvertiseAddress, "http_url", h.HTTPURL)

	apis, serving := errgroup.WithContext(ctx)
	apis.Go(func() error {
		return httpapi.Serve(serving, h.WrapListener(h.sockets.http), backend, h.Metrics.NewHandler(), h.Config.Logger)
	})
	apis.Go(func() error {
		h.serveKafka(serving, backend)
		return nil
	})
	<-serving.Done()
	draining, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	nativeServer.Drain(draining)
	if err := apis.Wait(); err != nil {
		return fmt.Errorf("serve HTTP at %s: %w", h.HTTPURL, err)
	}
	return nil
}

func (h *Host) runGossip(ctx context.Context) {
	defer context.AfterFunc(ctx, h.LeaveGossip)()
	if h.gossipContext.Err() == nil {
		h.Membership.Run(h.gossipContext)
	}
}

// StartComponent calls run on a new goroutine. stop cancels it and waits for its return.
// It suits components that must outlive the context of Serve, until requests have drained.
func StartComponent(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (h *Host) newBackend(role Role) service.Backend {
	adapter := roleAdapter{host: h, getStatus: role.GetStatus}
	appender := h.Metrics.InstrumentAppender(cmp.Or[chain.Appender](role.Appender, h.Uplink))
	backend := service.Backend{Appender: appender, Reader: role.Reader, RequestFinder: h.Uplink, Inspector: adapter, Recoverer: role.Recoverer}
	backend.StateStore = h.State
	backend.CursorStore = cursor.Store{State: h.State, Log: h.Uplink}
	backend.HistoryGuard = service.HistoryGuard{GetClusterID: h.Identity.ClusterID, AllowsUnpinnedReads: h.Config.AllowsUnpinnedReads}
	backend.Authenticator = h.Identity.Authenticator
	backend.ElectionReporter = &electionReporter{host: h, listOwnEvents: role.ListElectionEvents}
	backend.ReplicaReporter = &replicaReporter{host: h, inspector: adapter}
	backend.LeadershipTransferrer = cmp.Or[service.LeadershipTransferrer](role.Transferrer, &adapter)
	if h.Config.Role == service.RoleFollower {
		backend.Appender = adapter
	}
	if role.Recoverer == nil {
		backend.Recoverer = adapter
	}
	return backend
}

// roleAdapter is the service.Inspector, and refuses the requests that a role does not serve.
type roleAdapter struct {
	host      *Host
	getStatus func() service.Status
}

func (a roleAdapter) GetStatus() service.Status { return a.host.addSecurityStatus(a.getStatus()) }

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
