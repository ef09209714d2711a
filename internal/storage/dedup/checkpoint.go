package dedup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Checkpoint describes the durable part of an index. A copy of its files is an index too.
type Checkpoint struct {
	// LogPosition is the last batch that is covered. An opened index reads that batch again.
	LogPosition event.LogPosition
	// LocalStartOffset is where the local runs begin. Earlier request IDs are trimmed, or in the archived index.
	LocalStartOffset event.Offset
	// ManifestName is the file that holds ManifestContents, and names Runs.
	ManifestName     string
	ManifestContents []byte
	// Runs omits large summaries, so its size does not depend on the log's age. A copy downloads them from the archive.
	Runs []RunFile
}

// RunFile is an immutable file of a Checkpoint.
type RunFile struct {
	Name string
	// ContentID is equal only for files with equal contents.
	ContentID uint64
	Size      int64

	descriptor runDescriptor
}

// VerifyReads wraps file, which is the open run. A read of a damaged page fails with ErrDamaged.
func (f RunFile) VerifyReads(file vfs.File) vfs.File {
	return verifiedFile{File: file, run: &run{runDescriptor: f.descriptor}}
}

type verifiedFile struct {
	vfs.File
	run *run
}

// ReadAt takes a range that lies within the file.
func (f verifiedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	start := vfs.RoundDownToBlock(offset)
	pages := make(pageBuffer, vfs.RoundUpToBlock(offset+int64(len(buffer)))-start)
	if err := f.run.readPages(f.File, pages, int(start/pageBytes)); errors.Is(err, errDamagedSummary) {
		return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return 0, err
	}
	return copy(buffer, pages[offset-start:]), nil
}

// ReportDamagedRun makes Maintain empty the index, if the RunFile with contentID is still part of it. cause wraps ErrDamaged.
// A damaged summary is only downloaded again.
func (x *Index) ReportDamagedRun(contentID uint64, cause error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if slices.ContainsFunc(x.runs, func(current *run) bool { return current.salt == contentID }) {
		x.damage = cmp.Or(x.damage, cause)
	}
	for _, summary := range x.archived.listSummaries() {
		if summary.salt == contentID {
			summary.isDamaged.Store(true)
			x.isAdoptionDue.Store(true)
		}
	}
}

// ReadCheckpoint reads the manifest in path, whose index may be open. It returns the zero value
// if the index was never flushed.
func ReadCheckpoint(fileSystem vfs.FS, path string) (Checkpoint, error) {
	files := directory{fs: fileSystem, path: path}
	contents, err := files.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		return Checkpoint{}, nil
	} else if err != nil {
		return Checkpoint{}, err
	}
	checkpoint := Checkpoint{LogPosition: contents.logPosition, ManifestName: manifestName, ManifestContents: vfs.EncodeChecksummed(contents.encode())}
	checkpoint.LocalStartOffset = contents.archived.localStart
	summaries := files.listStoredSummaries(contents)
	if countFileBytes(summaries) > max(countFileBytes(contents.runs), maxCopiedSummaryBytes) {
		summaries = nil
	}
	for _, descriptor := range slices.Concat(contents.runs, summaries) {
		checkpoint.Runs = append(checkpoint.Runs, RunFile{
			Name: descriptor.getFileName(), ContentID: descriptor.salt, Size: descriptor.getFileBytes(), descriptor: descriptor,
		})
	}
	return checkpoint, nil
}

func countFileBytes(descriptors []runDescriptor) (byteCount int64) {
	for _, descriptor := range descriptors {
		byteCount += descriptor.getFileBytes()
	}
	return byteCount
}

// Discard makes Maintain empty the index and remove its files, as it does after damage.
func (x *Index) Discard() {
	x.target.Store(nil)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.damage = cmp.Or(x.damage, fmt.Errorf("%w: it was discarded for another voter's checkpoint", ErrDamaged))
}

// SealTable makes Maintain flush every inserted batch.
func (x *Index) SealTable() {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if active, _ := x.getActiveTable(); active != nil {
		active.logPosition, x.nextTableCapacity = *x.logPosition.Load(), tableGrowthFactor*active.entryCount
		x.mutex.Lock()
		defer x.mutex.Unlock()
		active.isSealed = true
	} else {
		x.isLogPositionFlushDue.Store(true)
	}
}

// advanceFlushedLogPosition makes the manifest cover the batches without request IDs that follow the last
// flush. Otherwise a log of only cursor writes would keep all its segments, and fill the disk.
func (x *Index) advanceFlushedLogPosition() {
	x.insertMutex.Lock()
	defer x.insertMutex.Unlock()
	if state, logPosition := &x.maintenance, *x.logPosition.Load(); len(x.tables) == 0 && x.needsManifest() && logPosition != state.flushedLogPosition {
		state.flushedLogPosition, state.isManifestStale, state.isCleanupDue = logPosition, true, true
	}
}
