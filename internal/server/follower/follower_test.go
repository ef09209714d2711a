package follower

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

var discardLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func publishBatches(t *testing.T, log *feed.Log, term event.Term, batchCount int) {
	for range batchCount {
		request, err := event.NewAppend(fmt.Sprint(log.LogPosition().Index), "", event.Event{Data: make([]byte, 100)})
		requireNoError(t, err)
		log.Publish([]event.Batch{event.BuildBatch(log.LogPosition(), term, 0, 1, []event.Append{request})})
	}
}

// startCache maintains a cache for a Log that has 5 batches of term, a tail of about 10 batches,
// and no other member. stop returns the error of maintainCache.
func startCache(t *testing.T, fileSystem vfs.FS, clusterID event.ClusterID, term event.Term) (log *feed.Log, stop func() error) {
	identity := &transport.Identity{Name: "follower-1"}
	requireNoError(t, identity.AdoptClusterID(clusterID))
	store := &cacheStore{fileSystem: fileSystem, directory: "/cache", maxBytes: 1 << 20, logger: discardLogger}
	log = feed.New(feed.Config{
		Scheduler: new(background.Scheduler),
		Role:      service.RoleFollower, Store: store, TailBytes: 2000, Dialer: transport.Dialer{Identity: identity}, Logger: discardLogger,
		GetLeadership: func() service.Leadership { return service.Leadership{} },
		ListEndpoints: func(service.Role) []service.Endpoint { return nil },
	})
	publishBatches(t, log, term, 5)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- store.maintainCache(ctx, log, identity) }()
	time.Sleep(time.Second)
	return log, func() error { cancel(); return <-result }
}

func TestCacheSkipsBatchesUnderDiskFaultsAndResumes(t *testing.T) {
	for name, injectFault := range map[string]func(*vfs.Memory){
		"nearly full": func(disk *vfs.Memory) { disk.SetCapacity(minFreeBytes / 2) },
		"failing":     func(disk *vfs.Memory) { disk.SetFaultHook(func(vfs.Operation, string) error { return syscall.EIO }) },
		"slow": func(disk *vfs.Memory) {
			disk.SetFaultHook(func(vfs.Operation, string) error { time.Sleep(slowWriteDuration); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMemory()
				log, stop := startCache(t, disk, event.ClusterID{1}, 1)
				publishThrough := func(index event.Index) {
					for log.LogPosition().Index < index {
						publishBatches(t, log, 1, 1)
						time.Sleep(2 * writeInterval)
					}
					time.Sleep(2 * skipDuration)
				}
				publishThrough(30)
				injectFault(disk)
				publishThrough(60)
				disk.SetCapacity(-1)
				disk.SetFaultHook(nil)
				publishThrough(90)
				for index, isCached := range map[event.Index]bool{1: true, 30: true, 45: false, 61: true} {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					if _, err := log.ReadBatches(ctx, index, 1); (err == nil) != isCached {
						t.Errorf("batch %d: error %v, expected isCached %t", index, err, isCached)
					}
					cancel()
				}
				requireNoError(t, stop())
			})
		})
	}
}

func TestCacheOpensOnceAFullDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemory()
		disk.SetFaultHook(func(vfs.Operation, string) error { return syscall.ENOSPC })
		_, stop := startCache(t, disk, event.ClusterID{1}, 1)
		disk.SetFaultHook(nil)
		time.Sleep(2 * skipDuration)
		requireNoError(t, stop())
		if names, err := disk.List("/cache"); len(names) == 0 {
			t.Errorf("the cache is empty: %v", err)
		}
	})
}

func TestCacheOfOtherHistoryIsDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		clusterID       event.ClusterID
		term            event.Term
		extraBatchCount int
	}{
		"other cluster": {event.ClusterID{2}, 2, 0},
		"fork":          {event.ClusterID{1}, 2, 0},
		"longer fork":   {event.ClusterID{1}, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMemory()
				other, stop := startCache(t, disk, test.clusterID, test.term)
				publishBatches(t, other, test.term, test.extraBatchCount)
				time.Sleep(time.Second)
				requireNoError(t, stop())

				log, stop := startCache(t, disk, event.ClusterID{1}, 1)
				expected := log.LogPosition()
				publishBatches(t, log, 1, 30) // They displace the first batches from the memory.
				batches, err := log.ReadBatches(t.Context(), expected.Index, 1)
				if requireNoError(t, err); batches[0].LogPosition() != expected {
					t.Errorf("the cache has %+v, expected %+v", batches[0].LogPosition(), expected)
				}
				requireNoError(t, stop())
			})
		})
	}
}

// testLeader confirms its log's log position. Followers send it no other operation.
type testLeader struct {
	address string
	uplink.Leader
	log *feed.Log
}

func (l testLeader) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return l.log.LogPosition(), nil
}

func (l testLeader) ListAssignments() service.VoterAssignments {
	return service.VoterAssignments{{Name: "voter-1", Address: l.address}}
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startLeader serves no feed while isFeedDown is set.
func startLeader(t *testing.T, isFeedDown *atomic.Bool) (log *feed.Log, address string) {
	address = findFreeAddress(t)
	host, err := member.Open(member.Config{
		Role: service.RoleVoter, Name: "voter-1", ListenAddress: address, HTTPListenAddress: "127.0.0.1:0",
		DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Memory: sizing.Plan{TailBytes: 1 << 20}, Logger: discardLogger,
		Voters: []service.Endpoint{{Name: "voter-1", Address: address}},
	})
	requireNoError(t, err)
	t.Cleanup(host.Close)
	requireNoError(t, host.Identity.AdoptClusterID(event.ClusterID{1}))
	log = host.NewFeed(nil, event.LogPosition{})
	publishBatches(t, log, 1, 1)
	server := uplink.NewServer(uplink.ServerConfig{
		Identity: host.Identity, Leader: testLeader{log: log, address: address}, Client: host.Uplink, Logger: discardLogger,
		GetLeaderSilence: func() time.Duration { return 0 },
		GetLeadership:    func() service.Leadership { return service.Leadership{Term: 1, Leader: "voter-1", HasQuorum: true} },
	})
	t.Cleanup(member.StartComponent(server.Run))
	t.Cleanup(member.StartComponent(func(ctx context.Context) {
		serveFeed := func(conn *transport.Conn) {
			if !isFeedDown.Load() {
				log.ServeFeed(conn)
			}
		}
		handlers := transport.Handlers{transport.ChannelUplink: server.ServeConn, transport.ChannelFeed: serveFeed, transport.ChannelFetch: log.ServeFetches}
		if err := host.Serve(ctx, member.Role{Reader: log, GetStatus: host.GetBaseStatus, Handlers: handlers}); err != nil {
			t.Error(err)
		}
	}))
	return log, address
}

// getJSON retries until the server listens, and requires status 200.
func getJSON(t *testing.T, url string, body any) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(url)
	for deadline := time.Now().Add(10 * time.Second); errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline); response, err = client.Get(url) {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: %s", url, response.Status)
	}
	requireNoError(t, json.NewDecoder(response.Body).Decode(body))
}

func TestFirstReadAfterRestartCoversEarlierCommits(t *testing.T) {
	log, leaderAddress := startLeader(t, new(atomic.Bool))
	config := member.Config{
		Role: service.RoleFollower, ClusterID: event.ClusterID{1}, Name: "follower-1", ListenAddress: "127.0.0.1:0", JoinAddresses: []string{leaderAddress},
		Memory: sizing.Plan{TailBytes: 1 << 20}, CacheBytes: 1 << 20, Logger: discardLogger,
	}
	directory, emptyDirectory := t.TempDir(), t.TempDir()
	for _, config.DataDirectory = range []string{directory, directory, emptyDirectory} {
		publishBatches(t, log, 1, 10)
		listening := config
		listening.HTTPListenAddress = findFreeAddress(t)
		ctx, cancel := context.WithCancel(t.Context())
		var runError error
		var running sync.WaitGroup
		running.Go(func() { runError = Run(ctx, listening) })

		var page struct {
			NextOffset event.Offset `json:"next_offset"`
		}
		var status service.Status
		getJSON(t, "http://"+listening.HTTPListenAddress+"/v1/events?from=0", &page)
		getJSON(t, "http://"+listening.HTTPListenAddress+"/v1/status", &status)
		if end := log.LogPosition().EndOffset; page.NextOffset != end || status.EndOffset != end || status.State != service.StateServing {
			t.Errorf("the page ends at %d and the status is %+v; expected offset %d", page.NextOffset, status, end)
		}
		config.HTTPListenAddress = "127.0.0.1:0"
		if err := Run(ctx, config); err == nil || !strings.Contains(err.Error(), config.DataDirectory) {
			t.Errorf("a second follower in the same directory gave %v", err)
		}
		cancel()
		running.Wait()
		requireNoError(t, runError)
	}
}

func TestFollowerWithStalledFeedIsNotReady(t *testing.T) {
	var isFeedDown atomic.Bool
	isFeedDown.Store(true)
	log, leaderAddress := startLeader(t, &isFeedDown)
	config := member.Config{
		Role: service.RoleFollower, ClusterID: event.ClusterID{1}, Name: "follower-1", ListenAddress: "127.0.0.1:0", HTTPListenAddress: findFreeAddress(t),
		JoinAddresses: []string{leaderAddress}, DataDirectory: t.TempDir(), Memory: sizing.Plan{TailBytes: 1 << 20}, CacheBytes: 1 << 20, Logger: discardLogger,
	}
	t.Cleanup(member.StartComponent(func(ctx context.Context) {
		if err := Run(ctx, config); err != nil {
			t.Error(err)
		}
	}))
	waitForReadiness := func(expected bool, beforePoll func()) (status service.Status) {
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			beforePoll()
			status = service.Status{}
			if getJSON(t, "http://"+config.HTTPListenAddress+"/v1/status", &status); status.IsReady == expected {
				return status
			}
		}
		t.Fatalf("the status is %+v, expected IsReady %t", status, expected)
		return status
	}
	waitForReadiness(true, func() {})
	status := waitForReadiness(false, func() { publishBatches(t, log, 1, 1) })
	if len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0], "the feed has been stalled") {
		t.Errorf("the warnings are %q, expected one about the feed", status.Warnings)
	}
	isFeedDown.Store(false)
	if status := waitForReadiness(true, func() {}); len(status.Warnings) > 0 {
		t.Errorf("the warnings %q outlast the stall", status.Warnings)
	}
}
