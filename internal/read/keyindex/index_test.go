package keyindex

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestLookupsEqualAScanThroughCrashesAndDamage(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		c := startCluster(t, nil)
		follower := c.startFollower("follower-1", vfs.NewMemory(), 0)
		keys := rapid.SampledFrom([]string{"frequent", "parcel-1", "parcel-2", "parcel-299", "absent"})
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				c.commitEvents(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 700).Draw(t, "eventCount"))
			},
			"commit one key": func(t *rapid.T) {
				c.commitBatch(strings.Fields(strings.Repeat("frequent ", rapid.IntRange(0, 200).Draw(t, "eventCount")))...)
			},
			"crash": func(t *rapid.T) {
				image := follower.disk.Clone()
				follower.stop()
				image.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				follower = c.startFollower("follower-1", image, 0)
			},
			"damage": func(t *rapid.T) {
				selector := rapid.IntRange(0, 1<<20).Draw(t, "selector")
				if names, _ := follower.disk.List(DirectoryName); len(names) > 0 {
					// The file may be shorter, or may just have been merged.
					_ = follower.disk.FlipBit(filepath.Join(DirectoryName, names[selector%len(names)]), int64(selector%4000))
				}
			},
			"": func(t *rapid.T) {
				from := event.Offset(rapid.IntRange(0, int(c.getEndOffset())+1).Draw(t, "from"))
				c.requireCandidates(follower.index, keys.Draw(t, "key"), from, rapid.IntRange(1, 2000).Draw(t, "limit"))
			},
		})
		waitUntil(t, func() error { return c.checkAllKeys(follower.index) })
	})
}

// startIndexedCluster returns a follower with the runs [0, 1024), [1024, 2048), [2048, 2304) and [2304, 2368).
func startIndexedCluster(t *testing.T, archive Archive) (*testCluster, *testMember) {
	c := startCluster(t, archive)
	follower := c.startFollower("follower-1", vfs.NewMemory(), 0)
	c.commitEvents(1, 1500)
	c.commitEvents(2, 900)
	c.waitUntilComplete(follower, 0)
	return c, follower
}

// startFork returns a cluster whose log equals that of startIndexedCluster only before offset 1,500.
func startFork(t *testing.T, archive Archive, endOffset int) *testCluster {
	c := startCluster(t, archive)
	c.commitEvents(1, 1500)
	c.commitEvents(3, endOffset-1500)
	return c
}

func TestRestartScansOnlyWhatTheFollowerMissed(t *testing.T) {
	t.Parallel()
	c, follower := startIndexedCluster(t, nil)
	follower.stop()
	c.commitEvents(3, 128)
	requireNoError(t, vfs.WriteFile(follower.disk, follower.getRunPath(0, fileEntries)+".1"+vfs.TemporarySuffix, []byte("an interrupted merge")))
	follower = c.startFollower("follower-1", follower.disk, 0)
	c.waitUntilComplete(follower, 128)
	follower.stop()
	if actual, expected := measureDiskBytes(t, follower.disk), follower.index.store.countLocalBytes(); actual != expected {
		t.Errorf("the files have %d bytes, expected the %d of the runs", actual, expected)
	}
}

func TestDamagedRunIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(disk *vfs.Memory, path, otherRunPath string) error{
		"flipped bit": func(disk *vfs.Memory, path, _ string) error { return disk.FlipBit(path, 8*130) },
		"missing":     func(disk *vfs.Memory, path, _ string) error { return disk.Remove(path) },
		"empty":       func(disk *vfs.Memory, path, _ string) error { return vfs.WriteFile(disk, path, nil) },
		"without its last page": func(disk *vfs.Memory, path, _ string) error {
			contents := segmenttest.ReadFile(t, disk, path)
			return vfs.WriteFile(disk, path, contents[:len(contents)-getTestLayout().pageBytes])
		},
		"repeated page": func(disk *vfs.Memory, path, _ string) error {
			contents, pageBytes := segmenttest.ReadFile(t, disk, path), getTestLayout().pageBytes
			copy(contents[2*pageBytes:], contents[pageBytes:2*pageBytes])
			return vfs.WriteFile(disk, path, contents)
		},
		"of another run": func(disk *vfs.Memory, path, otherRunPath string) error {
			return vfs.WriteFile(disk, path, segmenttest.ReadFile(t, disk, otherRunPath))
		},
	} {
		for kind := range fileKindCount {
			for _, isStopped := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/kind=%d/stopped=%t", name, kind, isStopped), func(t *testing.T) {
					c, follower := startIndexedCluster(t, nil)
					if isStopped {
						follower.stop()
					}
					requireNoError(t, damage(follower.disk, follower.getRunPath(1, kind), follower.getRunPath(0, kind)))
					if isStopped {
						follower = c.startFollower("follower-1", follower.disk, 0)
					}
					c.waitUntilComplete(follower, 1024)
				})
			}
		}
	}
}

func TestDirectoryOfAForkKeepsOnlyTheCommonRuns(t *testing.T) {
	t.Parallel()
	_, original := startIndexedCluster(t, nil)
	original.stop()
	for _, endOffset := range []int{1600, 2400} {
		fork := startFork(t, nil, endOffset)
		follower := fork.startFollower("follower-1", original.disk.Clone(), 0)
		fork.commitEvents(4, 1000)
		fork.waitUntilComplete(follower, uint64(endOffset/64*64-1024))
	}
}

func TestSizeLimitKeepsTheNewestRuns(t *testing.T) {
	t.Parallel()
	const maxBytes = 20_000
	c := startCluster(t, nil)
	follower := c.startFollower("follower-1", vfs.NewMemory(), maxBytes)
	for seed := range uint64(160) {
		c.commitEvents(seed, 64)
		c.waitForStatus(follower, func(status *service.KeyIndexStatus, _ string) bool { return status.EndOffset == c.getEndOffset() })
		if actual := measureDiskBytes(t, follower.disk); actual > maxBytes {
			t.Fatalf("the files have %d bytes, and the limit is %d", actual, maxBytes)
		}
	}
	c.waitForStatus(follower, func(status *service.KeyIndexStatus, warnings string) bool {
		return status.MissingEventCount > 0 && strings.Contains(warnings, "--key-index-size") &&
			c.requireCandidates(follower.index, "frequent", c.getEndOffset()-1024, 100) == c.getEndOffset()
	})
	if end := c.requireCandidates(follower.index, "frequent", 0, 100); end != 0 {
		t.Errorf("the lookup from offset 0 ends at %d, expected a scan", end)
	}
}

func TestDiskFailureCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for expectedWarning, setFailure := range map[string]func(*vfs.Memory){
		"free in " + DirectoryName: func(disk *vfs.Memory) { disk.SetCapacity(0) },
		"input/output error": func(disk *vfs.Memory) {
			disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
				return map[vfs.Operation]error{vfs.OperationWrite: syscall.EIO}[operation]
			})
		},
	} {
		t.Run(expectedWarning, func(t *testing.T) {
			t.Parallel()
			c, follower := startIndexedCluster(t, nil)
			setFailure(follower.disk)
			c.commitEvents(3, 500)
			c.waitForStatus(follower, func(status *service.KeyIndexStatus, warnings string) bool {
				return c.checkAllKeys(follower.index) != nil && status.MissingEventCount > 0 && strings.Contains(warnings, expectedWarning)
			})
			follower.disk.SetCapacity(-1)
			follower.disk.SetFaultHook(nil)
			c.waitUntilMerged(follower)
			c.waitForStatus(follower, func(_ *service.KeyIndexStatus, warnings string) bool {
				return warnings == "" && c.checkAllKeys(follower.index) == nil
			})
		})
	}
}

func TestLookupLeavesAStalledDisk(t *testing.T) {
	t.Parallel()
	c, follower := startIndexedCluster(t, nil)
	resumed := make(chan struct{})
	defer close(resumed)
	follower.disk.SetFaultHook(func(vfs.Operation, string) error {
		<-resumed
		return nil
	})
	if end := c.requireCandidates(follower.index, "frequent", 0, 100); end != 0 {
		t.Errorf("the lookup ends at offset %d, expected a scan from 0", end)
	}
}
