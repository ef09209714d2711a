package dedup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/vfs"
)

const (
	manifestName          = "manifest"
	temporaryManifestName = "manifest.tmp"
	runSuffix             = ".run"
	maxManifestBytes      = 16 << 20
)

func formatRunName(number uint64) string { return fmt.Sprintf("%012d%s", number, runSuffix) }

// directory performs the index's operations on whole files.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) readManifest() (manifest, error) {
	file, err := d.fs.Open(d.getPath(manifestName))
	if err != nil {
		return manifest{}, err
	}
	encoded, readErr := io.ReadAll(io.NewSectionReader(file, 0, maxManifestBytes))
	decoded, decodeErr := decodeManifest(encoded)
	if err := errors.Join(readErr, decodeErr, file.Close()); err != nil {
		return manifest{}, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	return decoded, nil
}

// writeManifest replaces the manifest atomically. The next removeFilesExcept makes it durable.
func (d directory) writeManifest(contents manifest) error {
	file, err := d.fs.Create(d.getPath(temporaryManifestName))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(contents.encode(), 0)
	// The directory is synced first, or a crash could keep the rename and lose a new run's name.
	if err := errors.Join(err, file.Sync(), file.Close(), d.fs.SyncDirectory(d.path)); err != nil {
		return err
	}
	return d.fs.Rename(d.getPath(temporaryManifestName), d.getPath(manifestName))
}

func (d directory) openRun(descriptor runDescriptor) (*run, error) {
	name := formatRunName(descriptor.number)
	file, err := d.fs.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, name)
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if expected := int64(descriptor.getPageCount()) * pageBytes; err == nil && size != expected {
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, name, size, expected)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newRun(descriptor, file), nil
}

// removeFilesExcept removes the index's files other than retainedNames. It syncs the directory
// first, or a crash could restore a manifest that names a removed run.
func (d directory) removeFilesExcept(retainedNames []string) error {
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	names, err := d.fs.List(d.path)
	for _, name := range names {
		isIndexFile := name == manifestName || name == temporaryManifestName || strings.HasSuffix(name, runSuffix)
		if isIndexFile && !slices.Contains(retainedNames, name) {
			err = errors.Join(err, d.fs.Remove(d.getPath(name)))
		}
	}
	return err
}
