package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// store holds a follower's runs. It has no manifest and never syncs: a name identifies a file's
// contents, and each page's checksum covers that name.
type store struct {
	layout
	fileSystem vfs.FS
	directory  string
	maxBytes   int64
	logger     *slog.Logger

	// runs ascend and are disjoint. The slice is immutable, so lookups never wait for mutex.
	runs    atomic.Pointer[[]*run]
	changed notify.Broadcast

	// mutex serializes changes to runs and to their files, and guards reservedBytes.
	mutex sync.Mutex
	// reservedBytes is for the runs that are being written.
	reservedBytes int64
}

func (s *store) listRuns() []*run {
	if runs := s.runs.Load(); runs != nil {
		return *runs
	}
	return nil
}

// findRun returns nil if the store lacks id.
func (s *store) findRun(id runID) *run {
	for _, stored := range s.listRuns() {
		if stored.runID == id {
			return stored
		}
	}
	return nil
}

func (s *store) getPath(file fileID) string { return filepath.Join(s.directory, file.String()) }

// readPages is a pageReader. Each call opens the file, so idle runs hold no descriptor.
func (s *store) readPages(span pageSpan) ([]byte, error) {
	return s.readPagesAt(s.getPath(span.file), span)
}

func (s *store) readPagesAt(path string, span pageSpan) ([]byte, error) {
	pages := make([]byte, span.count*s.pageBytes)
	file, err := s.fileSystem.Open(path)
	if err == nil {
		if span.count == 1 {
			_ = file.DisableReadahead() // It only saves time.
		}
		_, err = file.ReadAt(pages, int64(span.first)*int64(s.pageBytes))
		file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w %s: %w", errDamaged, span.file, err)
	}
	return pages, cmp.Or(err, s.verifyPages(span, pages))
}

// loadRuns adds the runs of an earlier process as unverified, and removes every other file.
func (s *store) loadRuns() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.fileSystem.MkdirAll(s.directory); err != nil {
		return err
	}
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	var ids []runID
	unusedNames := map[string]bool{}
	for _, name := range names {
		unusedNames[name] = true
		if id, isValid := parseFencesName(name); isValid {
			ids = append(ids, id)
		}
	}
	// A crash after a merge leaves its inputs too.
	slices.SortFunc(ids, func(a, b runID) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.bits, a.bits)) })
	var runs []*run
	for _, id := range ids {
		if len(runs) > 0 && runs[len(runs)-1].overlapsRange(id.offsetRange) {
			continue
		}
		opened, err := s.openRun(id, unusedNames[fileID{id, fileEntries}.String()], s.readPages)
		if errors.Is(err, errDamaged) {
			s.logger.Warn(rebuildMessage, "error", err)
			continue
		} else if err != nil {
			return err
		}
		for kind := range fileKindCount {
			delete(unusedNames, fileID{id, kind}.String())
		}
		runs = append(runs, opened)
	}
	for name := range unusedNames {
		s.removeFile(filepath.Join(s.directory, name))
	}
	s.runs.Store(&runs)
	return nil
}

// removeFile leaves a file that it cannot remove to the next loadRuns.
func (s *store) removeFile(path string) {
	if err := vfs.DeallocateGradually(s.fileSystem, []string{path}, func() error { return vfs.RemoveIfExists(s.fileSystem, path) }); err != nil {
		s.logger.Warn("cannot remove a file of the key index", "error", err)
	}
}

// replaceRunsLocked replaces the runs that overlap replaced with added, which is at most one, and removes the unused files.
func (s *store) replaceRunsLocked(replaced offsetRange, added ...*run) {
	var removed []*run
	runs := slices.Clone(added)
	for _, stored := range s.listRuns() {
		if stored.overlapsRange(replaced) {
			removed = append(removed, stored)
		} else {
			runs = append(runs, stored)
		}
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.first, b.first) })
	s.runs.Store(&runs)
	for _, old := range removed {
		kept := s.findRun(old.runID)
		if kept == nil {
			s.removeFile(s.getPath(fileID{old.runID, fileFences}))
		}
		if kept == nil || !kept.hasLocalEntries {
			s.removeFile(s.getPath(fileID{old.runID, fileEntries}))
		}
	}
	s.changed.Notify()
}

// updateRun replaces the run id, if it still exists, with a copy that update has changed.
func (s *store) updateRun(id runID, update func(*run)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.findRun(id); stored != nil {
		updated := *stored
		update(&updated)
		s.replaceRunsLocked(id.offsetRange, &updated)
	}
}

const rebuildMessage = "discarding a part of the key index; lookups use other followers or scan until it is rebuilt"

// discardRun removes rejected, and reports whether it was current. If not, a merge or an eviction has caused the error.
func (s *store) discardRun(rejected *run, cause error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findRun(rejected.runID) != rejected {
		return false
	}
	s.logger.Warn(rebuildMessage, "run", rejected.String(), "error", cause)
	s.replaceRunsLocked(rejected.offsetRange)
	return true
}

// installRun gives the files of added their names, unless a larger run has covered it meanwhile.
func (s *store) installRun(added *run, temporaryPaths map[fileKind]string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.listRuns(), func(stored *run) bool { return stored.isVerified && stored.containsRange(added.offsetRange) }) {
		return nil
	}
	for kind := range fileKindCount {
		if path, exists := temporaryPaths[kind]; exists {
			if err := s.fileSystem.Rename(path, s.getPath(fileID{added.runID, kind})); err != nil {
				return err
			}
		}
	}
	s.replaceRunsLocked(added.offsetRange, added)
	return nil
}
