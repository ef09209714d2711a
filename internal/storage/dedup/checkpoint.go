package dedup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Checkpoint describes the durable part of an index. A copy of its files is an index too.
type Checkpoint struct {
	// Tip is the last batch that is covered. An opened index reads that batch again.
	Tip event.Tip
	// ManifestName is the file that holds ManifestContents, and names Runs.
	ManifestName     string
	ManifestContents []byte
	Runs             []RunFile
}

// RunFile is an immutable file of a Checkpoint.
type RunFile struct {
	Name string
	// ContentID is equal only for files with equal contents.
	ContentID uint64
	Size      int64
}

// ReadCheckpoint reads the manifest in path, whose index may be open. It returns the zero value
// if the index was never flushed.
func ReadCheckpoint(fileSystem vfs.FS, path string) (Checkpoint, error) {
	contents, err := directory{fs: fileSystem, path: path}.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		return Checkpoint{}, nil
	} else if err != nil {
		return Checkpoint{}, err
	}
	checkpoint := Checkpoint{Tip: contents.tip, ManifestName: manifestName, ManifestContents: vfs.EncodeChecksummed(contents.encode())}
	for _, descriptor := range contents.runs {
		checkpoint.Runs = append(checkpoint.Runs, RunFile{Name: formatRunName(descriptor.number), ContentID: descriptor.salt, Size: int64(descriptor.getPageCount()) * pageBytes})
	}
	return checkpoint, nil
}

// Discard makes Maintain empty the index and remove its files, as it does after damage.
func (x *Index) Discard() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.damage = cmp.Or(x.damage, fmt.Errorf("%w: it was discarded for another voter's checkpoint", ErrDamaged))
}

// SealTable makes Maintain flush every inserted batch.
func (x *Index) SealTable() {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if active, _ := x.getActiveTable(); active != nil {
		active.tip, x.nextTableCapacity = *x.tip.Load(), tableGrowthFactor*active.entryCount
		x.mutex.Lock()
		defer x.mutex.Unlock()
		active.isSealed = true
	} else {
		x.isTipFlushDue.Store(true)
	}
}

// advanceFlushedTip makes the manifest cover the batches without request IDs that follow the last
// flush. Otherwise a log of only cursor writes would keep all its segments, and fill the disk.
func (x *Index) advanceFlushedTip() {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if state, tip := &x.maintenance, *x.tip.Load(); len(x.tables) == 0 && len(x.runs) > 0 && tip != state.flushedTip {
		state.flushedTip, state.isManifestStale, state.isCleanupDue = tip, true, true
	}
}
