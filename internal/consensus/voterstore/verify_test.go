package voterstore

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/segment"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestVerifyNamesDamageAndWritesNothing(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	host, store := startVoter(t, batches)
	if _, err := Verify(host.disk, "/data"); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("Verify of an open directory returned %v", err)
	}
	RequireNoError(t, store.Close())
	host.setFaultHook(func(operation vfs.Operation, path string) error {
		if !isReadOnly(operation) && operation != vfs.OperationLock && operation != vfs.OperationList {
			t.Errorf("Verify called %s on %s", operation, path)
		}
		return nil
	})
	report, err := Verify(host.disk, "/data")
	if err != nil || len(report.Damage) > 0 || report.HasTornTail || report.Name != "b" || report.EndOffset != GetLogPosition(batches).EndOffset {
		t.Fatalf("Verify returned %+v and %v", report, err)
	}
	path := DamageBatch(t, host.disk, testLogDirectory, batches[11])
	RequireNoError(t, host.disk.FlipBit("/data/state-2", 50))
	report, err = Verify(host.disk, "/data")
	if err != nil || len(report.Damage) != 2 || report.Damage[0].File != path ||
		report.Damage[0].Range != (segment.Range{First: 12, Last: 12}) || report.Damage[1].File != "/data/state-2" {
		t.Fatalf("Verify returned %+v and %v", report, err)
	}
}

func TestVerifyChecksAFollowerCache(t *testing.T) {
	memory := vfs.NewMemory()
	cache, err := segment.OpenCache(memory, "/data/cache", event.ClusterID{1}, 1<<20)
	RequireNoError(t, err)
	RequireNoError(t, cache.Append(ExtendLog(nil, 1, 30, 0)[10:]))
	for _, path := range []string{"/data", "/data/cache"} {
		if report, err := Verify(memory, path); err != nil || report.Role != service.RoleFollower || report.LastIndex != 30 || len(report.Damage) > 0 {
			t.Fatalf("Verify(%s) returned %+v and %v", path, report, err)
		}
	}
	path := ListPaths(t, memory, "/data/cache", ".cache")[0]
	RequireNoError(t, memory.FlipBit(path, 8000))
	if report, err := Verify(memory, "/data"); err != nil || len(report.Damage) != 1 || report.Damage[0].File != path {
		t.Fatalf("Verify returned %+v and %v", report, err)
	}
	_, err = Verify(memory, "/")
	requireErrorText(t, err, "neither a voter's log nor a follower's cache")
}
