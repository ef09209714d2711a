package restore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// target is a data directory that is being built.
type target struct {
	directory  string
	lock       io.Closer
	index      *dedup.Index
	log        *voterstore.RestoredLog
	isFinished bool
}

func drawSecret() uint64 {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	return binary.LittleEndian.Uint64(secret[:])
}

func openTarget(directory string) (_ *target, err error) {
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, err
	}
	t := &target{directory: directory}
	if t.lock, err = vfs.OS.Lock(directory); err != nil {
		return nil, fmt.Errorf("%w; stop the member that uses it, and restore into an empty --data-dir", err)
	}
	if err = prepareDirectory(directory); err == nil {
		t.index, err = dedup.Open(dedup.Config{FS: vfs.OS, Directory: filepath.Join(directory, dedup.DirectoryName), Hash: dedup.SipHash, Key: dedup.GenerateKey()})
	}
	if err != nil {
		t.lock.Close()
		return nil, err
	}
	return t, nil
}

// outputNames are the entries that a restore creates in a data directory, apart from voterstore.UnfinishedFileName.
var outputNames = []string{
	voterstore.OriginFileName, voterstore.OriginFileName + vfs.TemporarySuffix, logstate.CheckpointFileName, logstate.CheckpointFileName + vfs.TemporarySuffix,
	dedup.DirectoryName, voterstore.LogDirectoryName, backup.ManifestFileName,
}

func isOutputName(name string) bool {
	_, isVersionRun := keyversion.ParseFileName(name)
	return isVersionRun || slices.Contains(outputNames, name)
}

// prepareDirectory leaves only voterstore.UnfinishedFileName in a directory that is empty, or has the output of a killed restore.
func prepareDirectory(directory string) error {
	names, err := vfs.OS.List(directory)
	if err != nil {
		return err
	}
	isUnfinished := slices.Contains(names, voterstore.UnfinishedFileName)
	for _, name := range names {
		switch {
		case name == "lost+found" || name == voterstore.UnfinishedFileName:
		case !isUnfinished:
			return fmt.Errorf("%s is not empty, and may hold events that no other copy has; move it away and pass it as --source, or name another --data-dir", directory)
		case !isOutputName(name):
			return fmt.Errorf("%s holds an unfinished restore, which did not create %s; move that away, or name another --data-dir", directory, name)
		}
	}
	if err := removeOutput(directory); err != nil {
		return err
	}
	if err := vfs.WriteFile(vfs.OS, filepath.Join(directory, voterstore.UnfinishedFileName), nil); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(directory)
}

func removeOutput(directory string) error {
	if err := (keyversion.Directory{FS: vfs.OS, Path: directory}).RemoveRuns(func(uint64) bool { return false }); err != nil {
		return err
	}
	for _, name := range outputNames {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return vfs.OS.SyncDirectory(directory)
}

// adoptIndex copies the summaries of index, so that the new cluster takes appends at full speed from its start.
func (t *target) adoptIndex(ctx context.Context, index dedup.ArchivedIndex, store dedup.ObjectReader) (err error) {
	t.index.SetArchivedIndex(index, index.GetEnd())
	for isDownloaded := true; isDownloaded && err == nil; {
		isDownloaded, err = t.index.DownloadSummary(ctx, store)
	}
	if err != nil {
		return err
	}
	return t.maintainIndex()
}

func (t *target) indexBatch(batch event.Batch) error {
	if t.index.IsMaintenanceDue() {
		if err := t.maintainIndex(); err != nil {
			return err
		}
	}
	return t.index.Insert(batch)
}

func (t *target) maintainIndex() (err error) {
	for backlog := 1; backlog > 0 && err == nil; {
		backlog, err = t.index.Maintain()
	}
	return err
}

// appendBatches uses base and segmentBytes only in its first call.
func (t *target) appendBatches(base event.LogPosition, segmentBytes int64, batches []event.Batch) (err error) {
	if t.log == nil {
		if t.log, err = voterstore.CreateRestoredLog(vfs.OS, t.directory, base, segmentBytes, drawSecret()); err != nil {
			return err
		}
	}
	return t.log.Append(batches)
}

// finish takes the state at the end of the log.
func (t *target) finish(ctx context.Context, source event.ClusterID, state *logstate.Machine) error {
	t.index.SealTable()
	if err := t.maintainIndex(); err != nil {
		return err
	}
	if err := logstate.WriteCheckpoint(vfs.OS, t.directory, event.ClusterID{}, state); err != nil {
		return err
	}
	// The manifest proves that a copy of this directory to another voter is complete.
	facts := backup.LogFacts{LastIndex: state.LogPosition().Index, ExpectedIndex: state.LogPosition().Index}
	err := t.log.Finish(source, func() error { return backup.AddManifest(ctx, t.directory, facts, voterstore.UnfinishedFileName) })
	t.isFinished = err == nil
	return err
}

// close empties an unfinished directory, so that the restore can be repeated.
func (t *target) close() {
	if t.index.Close(); t.log != nil {
		t.log.Close()
	}
	if !t.isFinished && removeOutput(t.directory) == nil {
		_ = os.Remove(filepath.Join(t.directory, voterstore.UnfinishedFileName)) // The next restore removes what is left.
	}
	t.lock.Close()
}
