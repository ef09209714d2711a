package restore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestArchiveDoesNotHideAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	log := buildLog(20)
	store := newStore(t)
	uploadLog(t, store, log[:19], 19)
	endOffset := event.Offset(19)
	for reason, modify := range map[string]func(directory, lastSegmentPath string) error{
		"its last segment file is truncated": func(_, path string) error { return os.Truncate(path, 150) },
		"it has no directory ID":             func(_, path string) error { return os.Remove(path) },
		"it has no state files": func(directory, _ string) error {
			logDirectory := filepath.Join(directory, voterstore.LogDirectoryName)
			return errors.Join(os.RemoveAll(directory), os.MkdirAll(logDirectory, 0o700))
		},
	} {
		directory := writeVoter(t, "a", log)
		segmenttest.RequireNoError(t, os.Remove(filepath.Join(directory, "synced"))) // v0.2.0 does not write it.
		config := Config{SourceDirectories: []string{directory}, Store: store}
		requireRestoredLog(t, config, log)
		paths := segmenttest.ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName), ".seg")
		segmenttest.RequireNoError(t, modify(directory, paths[len(paths)-1]))
		segmenttest.RequireNoError(t, vfs.RemoveIfExists(vfs.OS, filepath.Join(directory, directoryid.FileName))) // Nor this file.
		requireFailure(t, config, directory, reason, "--end-offset 19")
		config.EndOffset = &endOffset
		requireRestoredLog(t, config, log[:19])
	}
}

func TestRetainedSegmentsAreNoIncompleteCopy(t *testing.T) {
	t.Parallel()
	log := buildLog(20)
	directory := writeVoter(t, "a", log)
	segmenttest.RequireNoError(t, voterstore.RetainSegments(directory, 0, 20))
	requireRestoredLog(t, Config{SourceDirectories: []string{directory}}, log)
}

func TestNoOtherSourceReplacesAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	log := buildLog(20)
	directory := writeVoter(t, "a", log)
	paths := segmenttest.ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName), ".seg")
	segmenttest.RequireNoError(t, os.Truncate(paths[len(paths)-1], 150))
	segmenttest.RequireNoError(t, os.Remove(filepath.Join(directory, "synced")))
	// The complete directories are a majority by their names, but one is an older backup.
	config := Config{SourceDirectories: []string{directory, writeVoter(t, "a", log[:19]), writeVoter(t, "b", log[:19]), writeVoter(t, "d", log[:19])}}
	requireFailure(t, config, directory, "is an incomplete copy", "--end-offset 19")
	config.SourceDirectories[0] = writeVoter(t, "a", log)
	requireRestoredLog(t, config, log)
}
