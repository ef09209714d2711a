package voterstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	retainedDirectoryName = "retained"
	retainedNameFormat    = "%d-%d"
)

// RetainedSegments is hard links to the segments that a checkpoint has replaced. They hold the
// batches after index After, through index Through, of which the last may never have committed.
type RetainedSegments struct {
	// Directory has the layout of a data directory without state files, so OpenReadOnlyStore reads it.
	Directory      string
	After, Through event.Index
}

// RetainSegments durably links the segments of the log in dataDirectory. It can be repeated.
func RetainSegments(dataDirectory string, after, through event.Index) error {
	logDirectory := filepath.Join(dataDirectory, LogDirectoryName)
	linkDirectory := filepath.Join(dataDirectory, retainedDirectoryName, fmt.Sprintf(retainedNameFormat, after, through), LogDirectoryName)
	entries, err := os.ReadDir(logDirectory)
	if err = errors.Join(err, vfs.OS.MkdirAll(linkDirectory)); err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); segment.IsLogSegment(name) {
			err := os.Link(filepath.Join(logDirectory, name), filepath.Join(linkDirectory, name))
			// A segment that is gone was removed by retention, which found it in the archive.
			if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return vfs.OS.SyncDirectory(linkDirectory)
}

// ListRetainedSegments returns the results of RetainSegments that have not been deleted.
func ListRetainedSegments(dataDirectory string) (listed []RetainedSegments) {
	entries, _ := os.ReadDir(filepath.Join(dataDirectory, retainedDirectoryName)) // It is normally missing.
	for _, entry := range entries {
		retained := RetainedSegments{Directory: filepath.Join(dataDirectory, retainedDirectoryName, entry.Name())}
		_, nameError := fmt.Sscanf(entry.Name(), retainedNameFormat, &retained.After, &retained.Through)
		// A crash can leave an empty directory.
		if _, err := os.Stat(filepath.Join(retained.Directory, LogDirectoryName)); err == nil && nameError == nil {
			listed = append(listed, retained)
		}
	}
	return listed
}

// RemoveSegments deletes the segments, oldest first, and then Directory. Directly before each, it calls
// confirm with the range of its batches, and stops at an error. A later call continues there.
func (r RetainedSegments) RemoveSegments(confirm func(after, through event.Index) error) error {
	for {
		files, err := segment.ListLogFiles(vfs.OS, filepath.Join(r.Directory, LogDirectoryName))
		if err != nil {
			return err
		}
		after, through := r.After, r.Through
		if len(files) > 0 {
			after = max(after, files[0].Previous.Index)
		}
		if len(files) > 1 {
			through = min(through, files[1].Previous.Index)
		}
		if err := confirm(after, through); err != nil {
			return err
		}
		if through == r.Through {
			return os.RemoveAll(r.Directory)
		}
		if err := os.Remove(files[0].Path); err != nil {
			return err
		}
	}
}

// verifySegments checks the segments that RemoveSegments has left.
func (r RetainedSegments) verifySegments() ([]segment.Damage, error) {
	logDirectory := filepath.Join(r.Directory, LogDirectoryName)
	files, err := segment.ListLogFiles(vfs.OS, logDirectory)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	report, err := segment.Verify(vfs.OS, logDirectory, files[0].Previous, r.Through+1)
	return report.Damage, err
}

// ReadBatches returns a non-empty prefix of the batches after index after, through index through.
func (r RetainedSegments) ReadBatches(_ context.Context, after, through event.Index) (batches []event.Batch, _ error) {
	log, err := segment.NewSalvager(vfs.OS, filepath.Join(r.Directory, LogDirectoryName), event.LogPosition{Index: after}, min(through, r.Through)+1)
	if err != nil {
		return nil, err
	}
	for batch, err := range log.ListBatches() {
		if err != nil {
			return nil, err
		}
		if batch.Index() != after+event.Index(len(batches))+1 {
			break
		}
		batches = append(batches, batch)
	}
	if len(batches) == 0 {
		return nil, fmt.Errorf("%s lacks batch %d", r.Directory, after+1)
	}
	return batches, nil
}
