package loadgen

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sort"
	"sync"
	"testing"
	"time"

	httpapi "github.com/quorlog/quorlog/internal/api/http"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// fakeCluster serves one in-memory log through the real APIs of a voter, two followers and two gateways.
type fakeCluster struct {
	// interceptAppend, unless nil, handles appends in place of storeAppend.
	interceptAppend func(member service.Member, request event.Append, callback service.AppendCallback)
	// editPage, unless nil, changes pages before a member serves them.
	editPage func(member service.Member, page *service.Page)

	members []service.Member

	mutex       sync.Mutex
	logPosition event.LogPosition
	batches     []event.Batch
	entries     map[string]event.DirectoryEntry
}

// startServers returns a Config for a short run against the cluster.
func (c *fakeCluster) startServers(t testing.TB) Config {
	c.entries = map[string]event.DirectoryEntry{}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	openListener := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return listener
	}
	logger := slog.New(slog.DiscardHandler)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, role := range []service.Role{service.RoleGateway, service.RoleGateway, service.RoleFollower, service.RoleFollower, service.RoleVoter} {
		nativeListener, httpListener := openListener(), openListener()
		member := fakeMember{c, service.Member{
			Name: fmt.Sprintf("%s-%d", role, i+1), Role: role, State: service.Alive,
			Address: nativeListener.Addr().String(), HTTPURL: "http://" + httpListener.Addr().String(),
		}}
		c.members = append(c.members, member.self)
		backend := service.Backend{Appender: member, Reader: member, RequestFinder: member, Inspector: member, Resources: budget.NewResources(budget.Limits{})}
		handlers := transport.Handlers{transport.ChannelClient: nativeapi.NewServer(backend, logger).ServeConn}
		identity := &transport.Identity{Name: member.self.Name}
		if err := identity.AdoptClusterID(event.ClusterID{1}); err != nil {
			t.Fatal(err)
		}
		servers.Go(func() { transport.Serve(t.Context(), nativeListener, identity, handlers) })
		servers.Go(func() { _ = httpapi.Serve(t.Context(), httpListener, backend, nil, logger) })
	}
	return Config{Servers: []string{c.members[0].Address}, Rate: 2000, Producers: 16, Duration: 500 * time.Millisecond, Seed: 1}
}

func (c *fakeCluster) storeAppend(request event.Append) (event.Receipt, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isDuplicate := c.entries[request.RequestID]
	if !isDuplicate {
		entry = event.DirectoryEntry{Offset: c.logPosition.EndOffset, EventCount: request.EventCount, ContentHash: request.HashContent()}
		batch := event.BuildBatch(c.logPosition, 1, c.logPosition.Index, event.Timestamp(time.Now().UnixNano()), []event.Append{request})
		c.batches, c.logPosition, c.entries[request.RequestID] = append(c.batches, batch), batch.LogPosition(), entry
	}
	if entry.ContentHash != request.HashContent() {
		return event.Receipt{}, problem.Errorf(problem.RequestIDConflict, "different content")
	}
	return event.Receipt{Offset: entry.Offset, Count: request.EventCount, Duplicate: isDuplicate}, nil
}

func (c *fakeCluster) forgetRequestID(requestID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, requestID)
}

func (c *fakeCluster) ListMembers() []service.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append([]service.Member(nil), c.members...)
}

type fakeMember struct {
	*fakeCluster
	self service.Member
}

func (m fakeMember) GetStatus() service.Status {
	return service.Status{Name: m.self.Name, Role: m.self.Role, Leader: new("voter-5"), Term: 1}
}

func (m fakeMember) Append(request event.Append, _ time.Time, callback service.AppendCallback) {
	if m.interceptAppend != nil {
		m.interceptAppend(m.self, request, callback)
	} else {
		callback(m.storeAppend(request))
	}
}

// FindRequest serves a client that reconnects, and so checks its last append.
func (m fakeMember) FindRequest(_ context.Context, requestID string) (event.Receipt, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry, exists := m.entries[requestID]
	if !exists {
		return event.Receipt{}, problem.Errorf(problem.NotFound, "request ID %q is not stored", requestID)
	}
	return event.Receipt{Offset: entry.Offset, Count: entry.EventCount, Duplicate: true}, nil
}

func (m fakeMember) Read(_ context.Context, request service.ReadRequest) (service.Page, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	page := service.Page{
		From: request.From, NextOffset: max(request.From, min(request.From+event.Offset(request.Limit), m.logPosition.EndOffset)),
		EndOffset: m.logPosition.EndOffset, IsLeaderRead: request.Consistency == service.ConsistencyLeader,
	}
	index := sort.Search(len(m.batches), func(i int) bool { return m.batches[i].EndOffset() > page.From })
	for ; index < len(m.batches) && m.batches[index].FirstOffset() < page.NextOffset; index++ {
		page.Batches = append(page.Batches, m.batches[index])
	}
	if m.editPage != nil {
		m.editPage(m.self, &page)
	}
	return page, nil
}

func (m fakeMember) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return servicetest.NewPollingTail(from, func(from event.Offset) (service.Page, error) {
		if !notify.Sleep(ctx, 5*time.Millisecond) {
			return service.Page{}, ctx.Err()
		}
		page, _ := m.Read(ctx, service.ReadRequest{From: from, Limit: 1000})
		return page, nil
	})
}
