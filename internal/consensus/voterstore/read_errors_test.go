package voterstore

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// failingReadFS fails every read of the files whose path contains pathPart.
type failingReadFS struct {
	vfs.FS
	pathPart string
}

type failingReadFile struct{ vfs.File }

func (f failingReadFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	if err == nil && strings.Contains(path, f.pathPart) {
		file = failingReadFile{file}
	}
	return file, err
}

func (failingReadFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorsAtOpenAreNoLoss(t *testing.T) {
	batches := ExtendLog(nil, 1, 5, 1)
	running, _ := startVoter(t, batches)
	for _, pathPart := range []string{".seg", "/state-"} {
		for expected, host := range map[raft.Freshness]machine{raft.FreshnessProven: running.clone(), raft.FreshnessUnknown: running.cloneAfterPowerLoss(1)} {
			config := host.getConfig()
			config.FS = failingReadFS{FS: config.FS, pathPart: pathPart}
			if _, image, err := Open(config); !errors.Is(err, syscall.EIO) {
				t.Errorf("with unreadable %q files, Open returned freshness %d and error %v, expected EIO", pathPart, image.Freshness, err)
				continue
			}
			store, _ := host.openStore(t, expected)
			RequireStored(t, store.Log(), batches)
		}
	}
}

func TestUnreadableLogIsALossOnlyBesideAServingMajority(t *testing.T) {
	running, _ := startVoter(t, ExtendLog(nil, 1, 5, 1))
	for _, canRecover := range []bool{false, true} {
		for _, host := range []machine{running.clone(), running.cloneAfterPowerLoss(1)} {
			config := host.getConfig()
			config.FS = failingReadFS{FS: config.FS, pathPart: ".seg"}
			config.CanRecoverFromPeers = func(clusterID event.ClusterID) bool { return canRecover && clusterID == newState(1).ClusterID }
			_, image, err := Open(config)
			if canRecover && (err != nil || image.Freshness != raft.FreshnessLost) || !canRecover && !errors.Is(err, syscall.EIO) {
				t.Errorf("with canRecover=%t, Open returned freshness %d and error %v", canRecover, image.Freshness, err)
			}
		}
	}
}
