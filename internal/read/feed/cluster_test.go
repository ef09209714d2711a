package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const testTimeout = 2 * time.Minute

var errNotStored = errors.New("not stored")

// memoryStore is a Store whose reads can fail or block.
type memoryStore struct {
	mutex     sync.Mutex
	batches   []event.Batch
	isDamaged atomic.Bool
	// Reads block while stallMutex is locked for writing.
	stallMutex           sync.RWMutex
	readBytes, readCount atomic.Int64
	// readDelay is the time.Duration of each read.
	readDelay atomic.Int64
}

func (s *memoryStore) listBatches() []event.Batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.batches
}

func (s *memoryStore) appendBatches(batches []event.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batches = append(s.batches, batches...)
}

func (s *memoryStore) ReadInto(_ []byte, isReached func(event.LogPosition) bool, through event.Index, maxBytes int) ([]event.Batch, error) {
	s.stallMutex.RLock()
	defer s.stallMutex.RUnlock()
	time.Sleep(time.Duration(s.readDelay.Load()))
	batches := s.listBatches()
	i := sort.Search(len(batches), func(i int) bool { return isReached(batches[i].LogPosition()) })
	if s.isDamaged.Load() || i == len(batches) {
		return nil, errNotStored
	}
	query := feedplan.NewQuery(feedplan.AtIndex(batches[i].Index()), maxBytes)
	query.Through = through
	batches = query.TrimBatches(batches[i:])
	s.readCount.Add(1)
	s.readBytes.Add(int64(feedplan.CountBytes(batches)))
	return slices.Clone(batches), nil
}

// testCluster runs Logs on loopback sockets, and replaces Raft and gossip. Its leader is voter-1.
type testCluster struct {
	tb  testing.TB
	ctx context.Context
	// tailBytes and clusterID apply to the members that start afterwards.
	tailBytes int64
	clusterID event.ClusterID
	// startsCutOff is the initial isCutOff of the members that start afterwards.
	startsCutOff bool
	// replicas are the voters that receive every commit.
	replicas []*testMember

	mutex     sync.Mutex
	committed []event.Batch
	leader    string
	members   []*testMember
}

type testMember struct {
	*Log
	service.Endpoint
	role  service.Role
	store *memoryStore
	stop  func()
	// isCutOff makes confirmations fail, and isSilent makes new connections get no answer.
	isCutOff, isSilent                               atomic.Bool
	confirmationCount, fetchConnCount, feedConnCount atomic.Int32
	errorCount                                       lineCounter
}

type lineCounter struct{ atomic.Int32 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func startCluster(tb testing.TB, voterCount int, tailBytes int64) *testCluster {
	ctx, cancel := context.WithTimeout(tb.Context(), testTimeout)
	tb.Cleanup(cancel)
	c := &testCluster{tb: tb, ctx: ctx, tailBytes: tailBytes, clusterID: event.ClusterID(uuid.New()), leader: "voter-1"}
	for i := range voterCount {
		c.replicas = append(c.replicas, c.startMember(service.RoleVoter, fmt.Sprintf("voter-%d", i+1)))
	}
	return c
}

func (c *testCluster) startMember(role service.Role, name string) *testMember {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.tb, err)
	identity := &transport.Identity{Name: name}
	requireNoError(c.tb, identity.AdoptClusterID(c.clusterID))
	m := &testMember{Endpoint: service.Endpoint{Name: name, Address: listener.Addr().String()}, role: role, store: &memoryStore{}}
	m.isCutOff.Store(c.startsCutOff)
	config := Config{
		Scheduler: new(background.Scheduler),
		Role:      role, TailBytes: c.tailBytes, Dialer: transport.Dialer{Identity: identity}, Confirmer: testConfirmer{c, m},
		GetLeadership: c.getLeadership, ListEndpoints: c.listEndpoints,
		Logger: slog.New(slog.NewTextHandler(&m.errorCount, &slog.HandlerOptions{Level: slog.LevelError})),
	}
	if role == service.RoleVoter {
		config.Store = m.store
	}
	m.Log = New(config)
	ctx, cancel := context.WithCancel(c.ctx)
	var serving sync.RWMutex
	injectFaults := func(connCount *atomic.Int32, handler transport.Handler) transport.Handler {
		return func(conn *transport.Conn) {
			connCount.Add(1)
			defer context.AfterFunc(ctx, conn.Abort)()
			if m.isSilent.Load() || ctx.Err() != nil {
				<-conn.Context().Done()
				return
			}
			serving.RLock()
			defer serving.RUnlock()
			handler(conn)
		}
	}
	handlers := transport.Handlers{
		transport.ChannelFetch: injectFaults(&m.fetchConnCount, m.ServeFetches),
		transport.ChannelFeed:  injectFaults(&m.feedConnCount, m.ServeFeed),
	}
	var goroutines sync.WaitGroup
	// A stopped member resets its connections but keeps its port, which its peers still dial
	// and which another test could otherwise bind.
	m.stop = func() {
		cancel()
		serving.Lock()
		defer serving.Unlock()
	}
	c.tb.Cleanup(goroutines.Wait)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = append(slices.DeleteFunc(c.members, func(other *testMember) bool { return other.Name == name }), m)
	slices.SortFunc(c.members, func(a, b *testMember) int { return strings.Compare(a.Name, b.Name) })
	goroutines.Go(func() { m.Run(ctx) })
	goroutines.Go(func() { transport.Serve(c.ctx, listener, identity, handlers) })
	return m
}

type testConfirmer struct {
	cluster *testCluster
	member  *testMember
}

func (c testConfirmer) ConfirmCommit(context.Context) (event.LogPosition, error) {
	c.member.confirmationCount.Add(1)
	if c.member.isCutOff.Load() {
		return event.LogPosition{}, problem.Errorf(problem.NoQuorum, "no leader is reachable")
	}
	return c.cluster.getLogPosition(), nil
}

func (c *testCluster) getLeadership() service.Leadership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return service.Leadership{Leader: c.leader}
}

func (c *testCluster) setLeader(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader = name
}

func (c *testCluster) listEndpoints(role service.Role) (endpoints []service.Endpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, m := range c.members {
		if m.role == role {
			endpoints = append(endpoints, m.Endpoint)
		}
	}
	return endpoints
}

func (c *testCluster) listCommitted() []event.Batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.committed
}

func (c *testCluster) getLogPosition() event.LogPosition {
	if committed := c.listCommitted(); len(committed) > 0 {
		return feedplan.GetLastLogPosition(committed)
	}
	return event.LogPosition{}
}

// buildBatch gives the batch with index i the timestamp 10*i.
func buildBatch(tb testing.TB, previous event.LogPosition, term event.Term, eventCount, eventBytes int) event.Batch {
	return event.BuildBatch(previous, term, previous.Index, 10*event.Timestamp(previous.Index+1), buildAppends(tb, previous.EndOffset, eventCount, eventBytes))
}

func buildAppends(tb testing.TB, firstOffset event.Offset, eventCount, eventBytes int) []event.Append {
	appends := make([]event.Append, eventCount)
	for i := range appends {
		var err error
		appends[i], err = event.NewAppend(fmt.Sprint("request-", int(firstOffset)+i), "", event.Event{Data: make([]byte, eventBytes)})
		requireNoError(tb, err)
	}
	return appends
}

func (c *testCluster) commitBatches(batchCount, eventCount, eventBytes int) {
	for range batchCount {
		c.commitBatch(buildBatch(c.tb, c.getLogPosition(), 1, eventCount, eventBytes))
	}
}

func (c *testCluster) commitBatch(batch event.Batch) {
	c.mutex.Lock()
	c.committed = append(c.committed, batch)
	c.mutex.Unlock()
	for _, replica := range c.replicas {
		requireNoError(c.tb, replica.installBatches([]event.Batch{batch}))
	}
}

func (m *testMember) installBatches(batches []event.Batch) error {
	if err := feedplan.CheckContinuity(m.LogPosition(), batches[0]); err != nil {
		return err
	}
	m.store.appendBatches(batches)
	m.Publish(batches)
	m.SetStoredIndex(m.LogPosition().Index)
	return nil
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.tb.Helper()
	for !condition() {
		if notify.Sleep(c.ctx, 2*time.Millisecond); c.ctx.Err() != nil {
			c.tb.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) waitUntilCurrent(members ...*testMember) {
	c.tb.Helper()
	for _, m := range members {
		c.waitUntil(m.Name+" has the committed tip", func() bool { return m.IsReady() && m.LogPosition() == c.getLogPosition() })
	}
}

// checkPage verifies that page consists of committed batches that cover its offsets.
func (c *testCluster) checkPage(page service.Page) error {
	committed, next := c.listCommitted(), page.From
	for _, batch := range page.Batches {
		if !bytes.Equal(batch, committed[batch.Index()-1]) || batch.FirstOffset() > next {
			return fmt.Errorf("batch %d is not the committed batch at offset %d", batch.Index(), next)
		}
		next = batch.EndOffset()
	}
	if byteCount := feedplan.CountBytes(page.Batches); next < page.NextOffset || byteCount > transport.MaxPayloadBytes-64 {
		return fmt.Errorf("the page ends at offset %d, and its %d bytes of batches at %d", page.NextOffset, byteCount, next)
	}
	return nil
}

func (c *testCluster) requirePage(m *testMember, request service.ReadRequest, expectedFrom, expectedNext event.Offset) {
	c.tb.Helper()
	page, err := m.Read(c.ctx, request)
	requireNoError(c.tb, err)
	requireNoError(c.tb, c.checkPage(page))
	if page.From != expectedFrom || page.NextOffset != expectedNext {
		c.tb.Fatalf("%s answered %+v with [%d, %d), expected [%d, %d)", m.Name, request, page.From, page.NextOffset, expectedFrom, expectedNext)
	}
}

func (c *testCluster) requireReadError(m *testMember, request service.ReadRequest, expected problem.Code) {
	c.tb.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	if page, err := m.Read(ctx, request); !errors.Is(err, expected) {
		c.tb.Fatalf("%s answered %+v with next offset %d and error %v, expected %s", m.Name, request, page.NextOffset, err, expected)
	}
}

// startTail verifies the events in [from, end) through Tail, and delivers the result.
func (c *testCluster) startTail(m *testMember, from, end event.Offset) <-chan error {
	errComplete := errors.New("complete")
	result := make(chan error, 1)
	go func() {
		err := service.DeliverPages(m.OpenTail(c.ctx, from), func(page service.Page) error {
			if page.From != from {
				return fmt.Errorf("the page starts at offset %d, expected %d", page.From, from)
			}
			err := c.checkPage(page)
			if from = page.NextOffset; err == nil && from >= end {
				return errComplete
			}
			return err
		})
		if !errors.Is(err, errComplete) {
			result <- fmt.Errorf("the tail on %s ended at offset %d: %w", m.Name, from, err)
		}
		close(result)
	}()
	return result
}

func requireNoError(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}
