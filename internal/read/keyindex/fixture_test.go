package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// waitTimeout detects hangs, and is not a speed target.
const waitTimeout = 90 * time.Second

var requireNoError = segmenttest.RequireNoError

// getTestLayout has runs of 64, 256 and 1,024 offsets. The largest have several pages of fences and several chunks.
func getTestLayout() layout {
	return layout{levelBits: []uint8{6, 8, 10}, pageBytes: 96, chunkPages: transferPages}
}

func waitUntil(t segmenttest.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Sleep(2 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("after %s: %v", waitTimeout, err)
		}
	}
}

// testArchive is an Archive in a directory that counts its reads and can fail.
type testArchive struct {
	objectstore.Store
	directory string
	isDown    atomic.Bool
	readCount atomic.Int64
}

func newTestArchive(t *testing.T) *testArchive {
	directory := t.TempDir()
	store, err := objectstore.Open(objectstore.Config{Location: directory})
	requireNoError(t, err)
	return &testArchive{Store: store, directory: directory}
}

var errArchiveDown = errors.New("the archive is down")

func (a *testArchive) ReadDerivedRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if a.readCount.Add(1); a.isDown.Load() {
		return nil, errArchiveDown
	}
	body, err := a.OpenRange(ctx, key, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (a *testArchive) WriteDerivedObject(ctx context.Context, key string, contents []byte) error {
	if a.isDown.Load() {
		return errArchiveDown
	}
	return a.PutObject(ctx, key, objectstore.Contents{Parts: [][]byte{contents}})
}

// testCluster runs members on loopback sockets. Each has the whole log in memory.
type testCluster struct {
	// start is the last trimmed batch, or nil.
	start atomic.Pointer[event.LogPosition]
	t     segmenttest.T
	// batches is the committed log, and offsetsByKey the result of a scan of it.
	batches      []event.Batch
	offsetsByKey map[string][]event.Offset

	// mutex guards members, which is sorted by name.
	mutex   sync.Mutex
	members []*testMember
}

type testMember struct {
	service.Endpoint
	role service.Role
	log  *feed.Log
	stop func()
	// index and disk are set on followers.
	index *Index
	disk  *vfs.Memory
}

type cleanupT interface {
	segmenttest.T
	Cleanup(func())
}

// startCluster starts one voter. archive may be nil.
func startCluster(t cleanupT, archive Archive) *testCluster {
	c := &testCluster{t: t, offsetsByKey: map[string][]event.Offset{}}
	t.Cleanup(func() {
		for _, m := range c.listMembers() {
			m.stop()
		}
	})
	c.commitBatch()
	c.startVoter("voter-1", archive)
	return c
}

func (c *testCluster) listMembers() []*testMember {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.members)
}

func (c *testCluster) listEndpoints(role service.Role) (endpoints []service.Endpoint) {
	for _, m := range c.listMembers() {
		if m.role == role {
			endpoints = append(endpoints, m.Endpoint)
		}
	}
	return endpoints
}

func (c *testCluster) addMember(added *testMember) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = append(c.members, added)
	slices.SortFunc(c.members, func(a, b *testMember) int { return strings.Compare(a.Name, b.Name) })
}

func (m *testMember) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return m.log.LogPosition(), nil
}

func (c *testCluster) startMember(role service.Role, name string, newHandler func(*testMember) transport.Handler) *testMember {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	identity := &transport.Identity{Name: name}
	requireNoError(c.t, identity.AdoptClusterID(event.ClusterID{1}))
	m := &testMember{Endpoint: service.Endpoint{Name: name, Address: listener.Addr().String()}, role: role}
	m.log = feed.New(feed.Config{
		Role: service.RoleVoter, TailBytes: 1 << 30, Dialer: transport.Dialer{Identity: identity}, Confirmer: m, ListEndpoints: c.listEndpoints,
		GetStart:      func() event.LogPosition { return *cmp.Or(c.start.Load(), new(event.LogPosition)) },
		GetLeadership: func() service.Leadership { return service.Leadership{} }, Scheduler: new(background.Scheduler), Logger: slog.New(slog.DiscardHandler),
	})
	m.log.Publish(c.batches)
	handlers := transport.Handlers{transport.ChannelKeyIndex: newHandler(m)}
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { m.log.Run(ctx) })
	goroutines.Go(func() { transport.Serve(ctx, listener, identity, handlers) })
	if m.index != nil {
		goroutines.Go(func() { m.index.Run(ctx) })
	}
	m.stop = func() {
		c.mutex.Lock()
		c.members = slices.DeleteFunc(c.members, func(other *testMember) bool { return other == m })
		c.mutex.Unlock()
		cancel()
		goroutines.Wait()
	}
	c.addMember(m)
	return m
}

func (c *testCluster) startVoter(name string, archive Archive) {
	server := NewArchiveServer(archive)
	server.layout = getTestLayout()
	c.startMember(service.RoleVoter, name, func(*testMember) transport.Handler { return server.ServeConn })
}

func (c *testCluster) startGateway() *Client {
	return newClient(c.startMember(service.RoleGateway, "gateway", func(*testMember) transport.Handler { return nil }).log, getTestLayout())
}

// startFollower returns once the follower indexes new events. maxBytes may be 0.
func (c *testCluster) startFollower(name string, disk *vfs.Memory, maxBytes int64) *testMember {
	follower := c.startMember(service.RoleFollower, name, func(m *testMember) transport.Handler {
		config := Config{Log: m.log, FS: disk, Directory: DirectoryName, MaxBytes: maxBytes, Scheduler: new(background.Scheduler), Logger: slog.New(slog.DiscardHandler)}
		m.index, m.disk = newIndex(config, getTestLayout()), disk
		return m.index.ServeConn
	})
	c.waitForStatus(follower, func(*service.KeyIndexStatus, string) bool { return len(follower.index.listTables()) > 0 })
	return follower
}

func (c *testCluster) getEndOffset() event.Offset {
	return segmenttest.GetLogPosition(c.batches).EndOffset
}

// commitBatch commits one event for each of keys. An empty key is none.
func (c *testCluster) commitBatch(keys ...string) {
	logPosition := segmenttest.GetLogPosition(c.batches)
	draft := event.UnencodedBatch{Term: 1, CommitIndex: logPosition.Index}
	for i, key := range keys {
		offset, added := logPosition.EndOffset+event.Offset(i), event.Event{Data: []byte("a scan that compresses well")}
		if key != "" {
			added.Key, c.offsetsByKey[key] = []byte(key), append(c.offsetsByKey[key], offset)
		}
		request, err := event.NewAppend(fmt.Sprint(offset), "", added)
		requireNoError(c.t, err)
		draft.Appends = append(draft.Appends, request)
	}
	batch := draft.Encode(event.CodecZstd).AttachTo(logPosition)
	c.batches = append(c.batches, batch)
	for _, m := range c.listMembers() {
		m.log.Publish([]event.Batch{batch})
	}
}

// commitEvents commits a frequent key, rare keys and events without a key, in batches of 1 to 100.
func (c *testCluster) commitEvents(seed uint64, eventCount int) {
	for random := rand.New(rand.NewPCG(seed, 0)); eventCount > 0; {
		keys := make([]string, min(eventCount, 1+random.IntN(100)))
		for i := range keys {
			keys[i] = []string{"", "frequent", fmt.Sprint("parcel-", random.IntN(40)), fmt.Sprint("parcel-", random.IntN(300))}[random.IntN(4)]
		}
		c.commitBatch(keys...)
		eventCount -= len(keys)
	}
}

func (c *testCluster) waitForStatus(follower *testMember, isMet func(status *service.KeyIndexStatus, warnings string) bool) (status *service.KeyIndexStatus) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var warnings []string
		if status, warnings = follower.index.GetStatus(); !isMet(status, strings.Join(warnings, "\n")) {
			return fmt.Errorf("%s has the status %+v and the warnings %q", follower.Name, status, warnings)
		}
		return nil
	})
	return status
}

// waitUntilMerged waits until follower covers the whole log with the fewest runs.
func (c *testCluster) waitUntilMerged(follower *testMember) *service.KeyIndexStatus {
	c.t.Helper()
	end := c.getEndOffset()
	return c.waitForStatus(follower, func(status *service.KeyIndexStatus, _ string) bool {
		return status.EndOffset == end && status.MissingEventCount == 0 && status.RunCount == int(end/1024+end%1024/256+end%256/64)
	})
}

func (c *testCluster) waitUntilArchived(follower *testMember) {
	c.t.Helper()
	end := c.getEndOffset()
	c.waitUntilMerged(follower)
	c.waitForStatus(follower, func(status *service.KeyIndexStatus, _ string) bool {
		return status.ArchivedRunCount == int(end/1024+end%1024/256)
	})
}

// requireCandidates pages through the candidates of key, and compares them with a scan. It returns where the index ends.
func (c *testCluster) requireCandidates(index service.KeyIndex, key string, from event.Offset, limit int) (end event.Offset) {
	c.t.Helper()
	for {
		candidates, err := index.FindCandidates(context.Background(), []byte(key), from, limit)
		requireNoError(c.t, err)
		var expected []service.OffsetSpan
		for _, offset := range c.offsetsByKey[key] {
			if offset >= from && offset < candidates.End {
				expected = append(expected, service.OffsetSpan{From: offset, End: offset + 1})
			}
		}
		if !slices.Equal(candidates.Spans, expected) || len(expected) > limit || candidates.End > max(from, c.getEndOffset()) {
			c.t.Fatalf("the candidates of %q from %d with limit %d are %v, expected the spans %v", key, from, limit, candidates, expected)
		}
		if candidates.End <= from {
			return from
		}
		from = candidates.End
	}
}

// checkAllKeys fails the test for a wrong answer, and returns an error if a lookup would have to scan.
func (c *testCluster) checkAllKeys(index service.KeyIndex) (err error) {
	c.t.Helper()
	for key := range c.offsetsByKey {
		if end := c.requireCandidates(index, key, 0, 100); end != c.getEndOffset() {
			err = fmt.Errorf("the lookup of %q ends at offset %d, expected %d", key, end, c.getEndOffset())
		}
	}
	return err
}

// waitUntilComplete requires that follower answers every lookup after it has scanned expectedScanCount old events.
func (c *testCluster) waitUntilComplete(follower *testMember, expectedScanCount uint64) {
	c.t.Helper()
	waitUntil(c.t, func() error { return c.checkAllKeys(follower.index) })
	if status := c.waitUntilMerged(follower); status.ScannedEventCount != expectedScanCount {
		c.t.Fatalf("%s has scanned %d old events, expected %d", follower.Name, status.ScannedEventCount, expectedScanCount)
	}
	waitUntil(c.t, func() error { return c.checkAllKeys(follower.index) })
}

// getRunPath returns the path of a file of the follower's run at runIndex.
func (m *testMember) getRunPath(runIndex int, kind fileKind) string {
	return m.index.store.getPath(fileID{m.index.store.listRuns()[runIndex].runID, kind})
}

// measureDiskBytes returns the total size of the files of an index.
func measureDiskBytes(t segmenttest.T, disk *vfs.Memory) (byteCount int64) {
	image := disk.Clone()
	names, err := image.List(DirectoryName)
	requireNoError(t, err)
	for _, name := range names {
		byteCount += int64(len(segmenttest.ReadFile(t, image, filepath.Join(DirectoryName, name))))
	}
	return byteCount
}
