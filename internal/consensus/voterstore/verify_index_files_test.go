package voterstore

import (
	"testing"

	"github.com/quorlog/quorlog/internal/storage/dedup"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestVerifySeparatesDamagedAndTornSparseIndexFiles(t *testing.T) {
	host, store := startVoter(t, ExtendLog(nil, 1, 30, 0))
	RequireNoError(t, store.Close())
	path := ListPaths(t, host.disk, testLogDirectory+"/sparse-index", ".idx")[0]
	RequireNoError(t, host.disk.FlipBit(path, 100))
	requireDamageCount(t, host, 1)
	for _, torn := range [][]byte{nil, make([]byte, 100)} {
		RequireNoError(t, vfs.WriteFile(host.disk, path, torn))
		requireDamageCount(t, host, 0)
	}
}

func TestVerifyAcceptsAnIndexThatACheckpointCopyDeleted(t *testing.T) {
	host, store := startIndexedVoter(t, ExtendLog(nil, 3, 60, 50), 40)
	RequireNoError(t, store.RemovePrefix(40))
	RequireNoError(t, host.disk.Remove("/data/"+dedup.DirectoryName+"/manifest"))
	requireDamageCount(t, host.clone(), 1)
	store.MarkCheckpointCopy()
	requireDamageCount(t, host.clone(), 0)
	RequireNoError(t, store.DiscardCheckpointCopy())
	requireDamageCount(t, host.clone(), 1)
}
