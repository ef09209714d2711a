package keyindex

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestNewFollowerCopiesTheRunsOfAnother(t *testing.T) {
	t.Parallel()
	c, first := startIndexedCluster(t, nil)
	second := c.startFollower("follower-2", vfs.NewMemory(), 0)
	c.waitUntilMerged(second)
	first.stop()
	c.waitUntilComplete(second, 0)
}

func TestDamageDoesNotSpreadToAnotherFollower(t *testing.T) {
	t.Parallel()
	c, first := startIndexedCluster(t, nil)
	requireNoError(t, first.disk.FlipBit(first.getRunPath(2, fileEntries), 8*300))
	second := c.startFollower("follower-2", vfs.NewMemory(), 0)
	c.waitUntilMerged(second)
	c.waitUntilMerged(first)
	first.stop()
	scanCount := c.waitUntilMerged(second).ScannedEventCount
	if c.waitUntilComplete(second, scanCount); scanCount > 256 {
		t.Errorf("the new follower has scanned %d events, expected at most the 256 of the damaged run", scanCount)
	}
}

// Followers upload chunks of one run at the same time, and a copy may change its source.
func TestRunsDoNotDependOnHowTheyWereBuilt(t *testing.T) {
	t.Parallel()
	c, live := startIndexedCluster(t, nil)
	live.stop()
	late := c.startFollower("follower-2", vfs.NewMemory(), 0)
	c.waitUntilComplete(late, 2368)
	for runIndex := range live.index.store.listRuns() {
		for kind := range fileKindCount {
			if path := live.getRunPath(runIndex, kind); !bytes.Equal(segmenttest.ReadFile(t, live.disk, path), segmenttest.ReadFile(t, late.disk, path)) {
				t.Errorf("%s differs between the followers", path)
			}
		}
	}
}

func TestGatewayUsesAFollowerThatAnswers(t *testing.T) {
	t.Parallel()
	c, follower := startIndexedCluster(t, nil)
	c.startMember(service.RoleFollower, "paused", func(*testMember) transport.Handler {
		return func(conn *transport.Conn) { <-conn.Context().Done() }
	})
	for number := range 2 * maxLookupSources {
		c.startMember(service.RoleFollower, fmt.Sprint("without-index-", number), func(*testMember) transport.Handler { return nil })
	}
	gateway := c.startGateway()
	waitUntil(t, func() error { return c.checkAllKeys(gateway) })
	follower.stop()
	if end := c.requireCandidates(gateway, "frequent", 0, 100); end != 0 {
		t.Errorf("the lookup ends at offset %d, expected a scan from 0", end)
	}
}

func TestFollowerOfAForkSuppliesOnlyTheCommonRuns(t *testing.T) {
	t.Parallel()
	_, foreign := startIndexedCluster(t, nil)
	fork := startFork(t, nil, 2100)
	if ownLogPosition, foreignLogPosition := segmenttest.GetLogPosition(fork.batches), foreign.log.LogPosition(); ownLogPosition.Index > foreignLogPosition.Index {
		t.Fatalf("the fork ends at batch %d, so only the checksum should tell it from the log that ends at %d", ownLogPosition.Index, foreignLogPosition.Index)
	}
	fork.addMember(foreign)
	if end := fork.requireCandidates(fork.startGateway(), "frequent", 0, 100); end != 0 {
		t.Errorf("the lookup ends at offset %d, expected a scan from 0", end)
	}
	fork.waitUntilComplete(fork.startFollower("follower-0", vfs.NewMemory(), 0), 1024)
}

// startArchivedCluster returns a new follower whose first three runs are only in archive.
func startArchivedCluster(t *testing.T, archive *testArchive) (*testCluster, *testMember) {
	c, first := startIndexedCluster(t, archive)
	c.waitUntilArchived(first)
	first.stop()
	second := c.startFollower("follower-2", vfs.NewMemory(), 0)
	c.waitUntilComplete(second, 64)
	return c, second
}

func TestLookupReadsOnePageOfEachArchivedRun(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	c, follower := startArchivedCluster(t, archive)
	follower.stop()
	follower = c.startFollower("follower-2", follower.disk, 0)
	c.waitUntilComplete(follower, 0)
	const lookupCount, archivedRunCount = 100, 3
	archive.readCount.Store(0)
	for number := range lookupCount {
		_, err := follower.index.FindCandidates(t.Context(), fmt.Append(nil, "absent-", number), 0, 100)
		requireNoError(t, err)
	}
	if actual := archive.readCount.Load(); actual < lookupCount || actual > lookupCount*archivedRunCount {
		t.Errorf("%d lookups read the archive %d times, expected up to %d times each", lookupCount, actual, archivedRunCount)
	}
}

func TestSizeLimitEvictsArchivedRunsAndLosesNoCoverage(t *testing.T) {
	t.Parallel()
	const maxBytes = 20_000
	c := startCluster(t, newTestArchive(t))
	follower := c.startFollower("follower-1", vfs.NewMemory(), maxBytes)
	for seed := range uint64(32) {
		c.commitEvents(seed, 256)
		c.waitUntilArchived(follower)
	}
	c.waitUntilComplete(follower, 0)
	if actual := measureDiskBytes(t, follower.disk); actual > maxBytes || follower.index.store.listRuns()[0].hasLocalEntries {
		t.Errorf("the files have %d bytes, expected at most %d and an evicted first run", actual, maxBytes)
	}
}

func TestRestoredClusterUsesOnlyTheCommonArchivedRuns(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	original := startCluster(t, archive)
	follower := original.startFollower("follower-1", vfs.NewMemory(), 0)
	original.commitEvents(1, 1500)
	original.waitUntilArchived(follower)
	original.commitEvents(2, 900)
	original.waitUntilArchived(follower)
	restored := startFork(t, archive, 2400)
	restored.waitUntilComplete(restored.startFollower("follower-1", vfs.NewMemory(), 0), 2368-1024-256)
}

func TestDamagedArchivedRunIsRebuiltAndUploadedAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"missing": os.Remove,
		"zeros":   func(path string) error { return os.WriteFile(path, make([]byte, 4096), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			archive := newTestArchive(t)
			c, follower := startArchivedCluster(t, archive)
			requireNoError(t, damage(filepath.Join(archive.directory, follower.getRunPath(1, fileEntries), "1")))
			c.waitUntilComplete(follower, c.waitUntilRebuilt(follower))
			c.waitUntilArchived(follower)
			follower.stop()
			c.waitUntilComplete(c.startFollower("follower-3", vfs.NewMemory(), 0), 64)
		})
	}
}

// waitUntilRebuilt returns the count of scanned events once the second run is on the follower's disk.
// That count depends on which smaller runs were uploaded before their merge.
func (c *testCluster) waitUntilRebuilt(follower *testMember) uint64 {
	c.waitForStatus(follower, func(*service.KeyIndexStatus, string) bool {
		second := follower.index.store.listRuns()[1]
		return c.checkAllKeys(follower.index) == nil && second.offsetRange == offsetRange{1024, 10} && second.hasLocalEntries
	})
	return c.waitUntilMerged(follower).ScannedEventCount
}

func TestArchiveOutageDiscardsNothing(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	c, follower := startArchivedCluster(t, archive)
	archive.isDown.Store(true)
	c.commitEvents(3, 256)
	c.waitForStatus(follower, func(_ *service.KeyIndexStatus, warnings string) bool {
		return strings.Contains(warnings, errArchiveDown.Error())
	})
	// These voters' answers must not count as proof that the runs are missing.
	c.startVoter("voter-2", nil)
	c.startVoter("voter-3", &testArchive{Store: emptyStore{}})
	c.startVoter("voter-4", archive)
	c.startVoter("voter-5", archive)
	for range 6 {
		if end := c.requireCandidates(follower.index, "frequent", 0, 100); end != 0 {
			t.Fatalf("the lookup ends at offset %d, expected a scan from 0", end)
		}
	}
	archive.isDown.Store(false)
	if c.waitUntilComplete(follower, 64); follower.index.store.listRuns()[0].hasLocalEntries {
		t.Error("the first run was rebuilt")
	}
}

// emptyStore is an objectstore.Store that loses every object.
type emptyStore struct{ objectstore.Store }

func (emptyStore) PutObject(context.Context, string, objectstore.Contents) error { return nil }

func (emptyStore) OpenRange(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, objectstore.ErrMissing
}
