package dedup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	manifestName          = "manifest"
	temporaryManifestName = manifestName + vfs.TemporarySuffix
	runSuffix             = ".run"
	summarySuffix         = ".summary"
	temporarySummaryName  = "summary" + vfs.TemporarySuffix
)

func formatRunName(number uint64) string { return fmt.Sprintf("%012d%s", number, runSuffix) }

// directory performs the index's operations on whole files.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) readManifest() (decoded manifest, err error) {
	encoded, err := vfs.ReadChecksummedFile(d.fs, d.getPath(manifestName))
	if errors.Is(err, syscall.EIO) {
		encoded, err = vfs.ReadChecksummedFile(d.fs, d.getPath(manifestName))
	}
	if err == nil {
		decoded, err = decodeManifest(encoded)
	}
	if errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, wire.ErrMalformed) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	return decoded, err
}

// writeManifest syncs the directory first, or a crash could keep the manifest and lose the
// name of a new run.
func (d directory) writeManifest(contents manifest) error {
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	return vfs.WriteChecksummedFile(d.fs, d.getPath(manifestName), contents.encode())
}

// removeFilesExcept removes the index's files other than retainedNames, and no summary unless removesSummaries.
// It syncs the directory first, or a crash could restore a manifest that names a removed run.
func (d directory) removeFilesExcept(retainedNames []string, removesSummaries bool) error {
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	names, err := d.fs.List(d.path)
	var paths []string
	for _, name := range names {
		isIndexFile := name == manifestName || name == temporaryManifestName || strings.HasSuffix(name, runSuffix) ||
			removesSummaries && strings.HasSuffix(name, summarySuffix)
		if isIndexFile && !slices.Contains(retainedNames, name) {
			paths = append(paths, d.getPath(name))
		}
	}
	return vfs.DeallocateGradually(d.fs, paths, func() error {
		for _, path := range paths {
			err = errors.Join(err, d.fs.Remove(path))
		}
		return err
	})
}
