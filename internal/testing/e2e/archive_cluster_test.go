package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	fillerEventBytes = 64 << 10
	// windowEventCount filler events displace everything before them from the local window.
	windowEventCount = 32
)

// planArchiveCluster describes 3 voters, a follower and a gateway. The local window, tails and caches hold 1 MiB each.
func planArchiveCluster(t *testing.T, store objectstore.Config) localcluster.Config {
	return planCluster(t, localcluster.Config{
		VoterCount: 3, FollowerCount: 1, GatewayCount: 1,
		Archive: archive.Options{Config: store, WindowBytes: 1 << 20, Interval: 200 * time.Millisecond},
		WrapCommand: func(member localcluster.Member) []string {
			return append(member.Command, "--tail-size", "1MiB", "--cache-size", "1MiB")
		},
	})
}

func newArchiveDirectory(t *testing.T) objectstore.Config {
	return objectstore.Config{Location: filepath.Join(t.TempDir(), "archive")}
}

// appendFiller appends incompressible events, and returns the end of the log.
func (c testCluster) appendFiller(eventCount int) (endOffset client.Offset) {
	c.t.Helper()
	producer, data := connectToMember(c.t, c.GetMember("gateway-1")), make([]byte, fillerEventBytes)
	for range eventCount {
		for i := range data {
			data[i] = byte(rand.Uint32())
		}
		receipt, err := producer.Append(c.t.Context(), fmt.Sprint("filler-", rand.Uint64()), client.Event{Data: data})
		requireNoError(c.t, err)
		endOffset = receipt.Offset + 1
	}
	return endOffset
}

// waitForStatus waits until each named voter, or else each running one, meets a condition. It returns the last status.
func (c testCluster) waitForStatus(isMet func(service.Status) bool, names ...string) (status service.Status) {
	c.t.Helper()
	if names == nil {
		names = c.ListMembers().FilterByRole(service.RoleVoter).ListNames()
	}
	for _, name := range names {
		waitUntil(c.t, func() (err error) {
			if !c.IsRunning(name) {
				return nil
			}
			if status, err = c.GetMember(name).FetchStatus(c.t.Context()); err == nil && !isMet(status) {
				return fmt.Errorf("status = %+v, archive = %+v", status, status.Archive)
			}
			return err
		})
	}
	return status
}

func hasRemoved(endOffset client.Offset) func(service.Status) bool {
	return func(s service.Status) bool {
		return s.IsReady && s.Archive.LocalStartOffset >= endOffset && len(s.Warnings) == 0
	}
}

func hasArchived(endOffset client.Offset) func(service.Status) bool {
	return func(s service.Status) bool { return s.Archive.EndOffset >= endOffset }
}

func hasWarning(text string) func(service.Status) bool {
	return func(s service.Status) bool { return strings.Contains(strings.Join(s.Warnings, "\n"), text) }
}

// archiveEvent appends requestID, and waits until it is only in the archive. It returns its offset.
func (c testCluster) archiveEvent(requestID string) client.Offset {
	c.t.Helper()
	receipt, err := connectToMember(c.t, c.GetMember("gateway-1")).Append(c.t.Context(), requestID, client.Event{Data: []byte(requestID)})
	requireNoError(c.t, err)
	c.appendFiller(windowEventCount)
	c.waitForStatus(hasRemoved(receipt.Offset + 1))
	return receipt.Offset
}

// restartAll empties every cache in memory.
func (c testCluster) restartAll() {
	c.t.Helper()
	requireNoError(c.t, c.Restart(c.ListMembers().ListNames()...))
	c.waitUntilReady()
}

// requireDuplicate retries as a producer would.
func (c testCluster) requireDuplicate(requestID string, expected client.Offset) {
	c.t.Helper()
	receipt, err := connectToMember(c.t, c.GetMember("gateway-1")).Append(c.t.Context(), requestID, client.Event{Data: []byte(requestID)})
	if err != nil || !receipt.Duplicate || receipt.Offset != expected {
		c.t.Fatalf("a repeat of %s returned %+v and %v, expected a duplicate at offset %d", requestID, receipt, err, expected)
	}
}

// requireEqualLogs returns the log, which every member must serve from offset 0.
func (c testCluster) requireEqualLogs() []client.Record {
	c.t.Helper()
	expected := readLog(c.t, c.GetMember("gateway-1"))
	for _, member := range c.ListMembers() {
		if c.IsRunning(member.Name) && !reflect.DeepEqual(readLog(c.t, member), expected) {
			c.t.Errorf("%s and gateway-1 serve different logs", member.Name)
		}
	}
	return expected
}

// requireIntactDisks stops the cluster.
func (c testCluster) requireIntactDisks() {
	c.t.Helper()
	requireNoError(c.t, c.Stop())
	for _, voter := range c.ListMembers().FilterByRole(service.RoleVoter) {
		startProcess(c.t, []string{"quorlog", "verify", voter.DataDirectory}).waitForExit(0, "intact")
	}
}

func listObjectPaths(t *testing.T, store objectstore.Config) []string {
	paths, err := filepath.Glob(filepath.Join(store.Location, "*", "objects", "*", "*-????????????????"))
	requireNoError(t, err)
	return paths
}

func (c testCluster) requireCursor(name string, expected client.Offset) {
	c.t.Helper()
	if cursor, err := connectToMember(c.t, c.GetMember("gateway-1")).GetCursor(c.t.Context(), name); err != nil || cursor.NextOffset != expected {
		c.t.Errorf("GetCursor(%q) returned %+v and %v, expected offset %d", name, cursor, err, expected)
	}
}
