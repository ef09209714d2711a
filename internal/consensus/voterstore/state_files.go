package voterstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// stateFileBytes is allocated for each copy at the first open, so that later writes need no space.
const stateFileBytes = 4096

var stateFileNames = [2]string{"state-1", "state-2"}

// stateCopy is what one state file holds. Its record is zero if the file is missing, blank or damaged.
type stateCopy struct {
	path      string
	record    stateRecord
	isDamaged bool
	// readErr is the I/O error that makes it count as damaged, or nil.
	readErr error
}

type stateCopies [len(stateFileNames)]stateCopy

// encodeStateFile pads the record with zeros. For a write of part of a page the kernel first reads
// that page, so such a write could never replace an unreadable sector.
func encodeStateFile(record *stateRecord) []byte {
	contents := vfs.EncodeChecksummed(record.encode())
	return append(contents, make([]byte, max(stateFileBytes-len(contents), 0))...)
}

func readStateCopies(fileSystem vfs.FS, dataDirectory string) (copies stateCopies, err error) {
	for i, name := range stateFileNames {
		current := &copies[i]
		current.path = filepath.Join(dataDirectory, name)
		contents, err := vfs.ReadFile(fileSystem, current.path)
		isUnreadable := errors.Is(err, syscall.EIO)
		if isUnreadable {
			current.readErr = err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return stateCopies{}, err
		}
		if payload, err := vfs.DecodeChecksummed(contents); err != nil {
			current.isDamaged = isUnreadable || bytes.Count(contents, []byte{0}) < len(contents)
		} else if current.record, err = decodeStateRecord(payload); err != nil {
			return stateCopies{}, fmt.Errorf("read %s: %w", current.path, err)
		}
	}
	return copies, nil
}

func (c *stateCopies) getNewestRecord() stateRecord {
	if c[0].record.stateCounter >= c[1].record.stateCounter {
		return c[0].record
	}
	return c[1].record
}

// isUnreadable reports whether a completed write survives in neither copy. A damaged first copy
// beside a blank second one is only a torn first write.
func (c *stateCopies) isUnreadable() bool { return c[0].record.stateCounter == 0 && c[1].isDamaged }

// stateFiles keeps a stateRecord in two preallocated files. It overwrites and syncs one after
// the other, so a crash leaves an intact copy, and a completed write survives damage to either.
type stateFiles struct {
	files   []vfs.File
	current stateRecord
	// syncedIndex is what this process last wrote beside the state files. syncedIndexMutex guards it and its file.
	syncedIndex      syncedIndexRecord
	syncedIndexMutex sync.Mutex
	// syncedIndexTrigger is that of the last write by Store.recordLastSegment.
	syncedIndexTrigger syncedIndexTrigger
}

// open loads the newest intact copy and overwrites the other if it differs. It raises no counter.
func (s *stateFiles) open(config *Config) (isUnreadable bool, err error) {
	for _, name := range stateFileNames {
		if err := s.openFile(config.FS, filepath.Join(config.DataDirectory, name)); err != nil {
			return false, err
		}
	}
	if err := config.FS.SyncDirectory(config.DataDirectory); err != nil {
		return false, err
	}
	copies, err := readStateCopies(config.FS, config.DataDirectory)
	if err != nil {
		return false, err
	}
	switch s.current = copies.getNewestRecord(); {
	case s.current.stateCounter == 0:
		// A read error can end, but the write that records the loss would replace both copies.
		if err := errors.Join(copies[0].readErr, copies[1].readErr); err != nil && copies.isUnreadable() {
			return false, fmt.Errorf("read the state files in %s: %w; %s", config.DataDirectory, err, readErrorAdvice)
		}
		s.current = stateRecord{name: config.Name, voterNames: config.VoterNames}
		return copies.isUnreadable(), nil
	case s.current.name != config.Name:
		return false, fmt.Errorf("data directory %s belongs to voter %q, not to %q; check --name and --data-dir",
			config.DataDirectory, s.current.name, config.Name)
	case !slices.Equal(s.current.voterNames, config.VoterNames):
		return false, fmt.Errorf("data directory %s belongs to the voter set %q, not to %q; the names in --voters cannot change",
			config.DataDirectory, s.current.voterNames, config.VoterNames)
	}
	return false, s.restoreCopies(&copies)
}

// restoreCopies overwrites each copy that does not hold the current record.
func (s *stateFiles) restoreCopies(copies *stateCopies) error {
	for i := range copies {
		if copies[i].record.stateCounter != s.current.stateCounter {
			if err := vfs.WriteAndSync(s.files[i], encodeStateFile(&s.current), 0); err != nil {
				return vfs.WrapWriteFailure(err)
			}
		}
	}
	return nil
}

// scrubCopies restores a copy that was damaged since open, before the other one is damaged too.
func (s *stateFiles) scrubCopies(config *Config) error {
	for _, file := range s.files {
		if err := file.DropCache(0, 0); err != nil {
			return err
		}
	}
	copies, err := readStateCopies(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	return s.restoreCopies(&copies)
}

func (s *stateFiles) openFile(fileSystem vfs.FS, path string) error {
	file, err := openOrCreateFile(fileSystem, path, stateFileBytes)
	if err != nil {
		return err
	}
	s.files = append(s.files, file)
	return vfs.SyncAndDropCache(file)
}

// openOrCreateFile opens path for writing, with at least size bytes allocated.
func openOrCreateFile(fileSystem vfs.FS, path string, size int64) (vfs.File, error) {
	file, err := vfs.OpenUnshared(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = fileSystem.Create(path)
	}
	if err != nil {
		return nil, err
	}
	// XFS fails fallocate on a full disk even if the range is already allocated.
	currentSize, err := file.Size()
	if err == nil && currentSize < size {
		err = file.Allocate(size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// write durably replaces the record and raises its stateCounter.
func (s *stateFiles) write(record stateRecord) error {
	record.stateCounter = s.current.stateCounter + 1
	contents := encodeStateFile(&record)
	for _, file := range s.files {
		if err := vfs.WriteAndSync(file, contents, 0); err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	s.current = record
	return nil
}

func (s *stateFiles) close() {
	for _, file := range s.files {
		file.Close()
	}
}
