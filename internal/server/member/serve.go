package member

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	httpapi "github.com/quorlog/quorlog/internal/api/http"
	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Role is what a voter, follower or gateway adds to its Host.
type Role struct {
	Reader service.Reader
	// KeyIndex may be nil.
	KeyIndex service.KeyIndex
	// Appender is nil except on voters.
	Appender chain.Appender
	// GetStatus never blocks, and works from the start of Serve.
	GetStatus func() service.Status
	// AddCursorStatus is nil except on voters. GetStatus omits the cursors.
	AddCursorStatus func(*service.Status)
	// Recoverer is nil except on voters.
	Recoverer service.Recoverer
	// ClusterCommander is nil except on voters.
	ClusterCommander service.ClusterCommander
	// Transferrer is nil except on voters.
	Transferrer service.LeadershipTransferrer
	// Assigner and Trimmer are nil except on voters.
	Assigner service.VoterAssigner
	Trimmer  service.Trimmer
	// ListElectionEvents is nil except on voters.
	ListElectionEvents func() []service.ElectionEvent
	// Handlers serve the role's channels. The Host adds those of clients and gossip.
	Handlers transport.Handlers
}

// Serve runs gossip, the uplink, the APIs and role.Handlers until ctx ends or the HTTP listener
// fails. It then answers the requests in flight, and only afterwards stops the rest.
func (h *Host) Serve(ctx context.Context, role Role) error {
	if h.Identity.Authenticator != nil {
		role.Reader = service.AuthorizedReader{Reader: role.Reader}
		h.Metrics.RegisterTokens(h.Identity.Authenticator)
	}
	backend, runQuotas := h.newBackend(role)
	kafkaConsumers := kafkaapi.NewConsumerTracker(h.Config.Role)
	backend.IsKafkaConsumerMissing, backend.ListSharedKafkaKeys = kafkaConsumers.IsConsumerMissing, h.kafkaSharedKeys.ListKeys
	h.Metrics.RegisterStatus(backend.Inspector)
	h.Metrics.InstrumentReads(backend.ReadSupport, backend.Resources.ClientMemory)
	h.Metrics.RegisterConnectionLimit(budget.ClientDescriptors)
	if h.Config.DataDirectory != "" {
		h.Metrics.RegisterDisk(h.Config.DataDirectory)
	}
	nativeServer := nativeapi.NewServer(backend, h.Config.Logger)
	handlers := transport.Handlers{transport.ChannelClient: nativeServer.ServeConn, transport.ChannelMembership: h.Membership.ServeConn}
	maps.Copy(handlers, role.Handlers)
	handlers = h.countConnections(handlers)

	// Gossip stops before the transport. Observers that found the port closed before they heard
	// of the departure would declare this member dead.
	defer StartComponent(func(ctx context.Context) { transport.Serve(ctx, h.sockets.native, h.Identity, handlers) })()
	defer h.startNamePrefetcher()()
	if h.Config.Role == service.RoleVoter {
		// Serve does not wait for it, because the disk may be stalled.
		go h.storeResolvedAddresses(ctx)
	}
	defer StartComponent(h.Uplink.Run)()
	defer StartComponent(runQuotas)()
	defer StartComponent(h.runGossip)()
	defer StartComponent(func(ctx context.Context) { h.maintainCredentials(ctx, role) })()
	h.Config.Logger.Info("listening", "role", h.Config.Role, "address", h.Config.AdvertiseAddress, "http_url", h.HTTPURL)

	apis, serving := errgroup.WithContext(ctx)
	apis.Go(func() error {
		return httpapi.Serve(serving, h.wrapListener(h.sockets.http), backend, h.Metrics.NewHandler(), h.Config.Logger)
	})
	apis.Go(func() error {
		h.serveKafka(serving, backend, kafkaConsumers)
		return nil
	})
	<-serving.Done()
	draining, cancel := context.WithTimeout(context.Background(), service.GetDrainLimits(serving).Timeout)
	defer cancel()
	go h.failBlockedRequests(serving, draining)
	nativeServer.Drain(draining)
	if err := apis.Wait(); err != nil {
		return fmt.Errorf("serve HTTP at %s: %w", h.HTTPURL, err)
	}
	return nil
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
