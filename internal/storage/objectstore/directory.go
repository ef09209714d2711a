package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// directoryStore keeps each object in a file. It never creates its root, which may be on a
// file system that is not mounted.
type directoryStore struct{ root string }

func (d directoryStore) String() string { return d.root }

func (d directoryStore) statRoot() (fs.FileInfo, error) {
	info, err := os.Stat(d.root + "/") // The slash triggers an automount.
	if err != nil {
		return nil, fmt.Errorf("%w; create or mount the directory", err)
	}
	return info, nil
}

func (d directoryStore) checkRoot() error {
	_, err := d.statRoot()
	return err
}

func (d directoryStore) PutObject(_ context.Context, key string, contents Contents) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	finalPath := filepath.Join(d.root, key)
	if err := d.createDirectories(path.Dir(key)); err != nil {
		return err
	}
	// Two hosts may write one key at the same time.
	temporaryPath := finalPath + "." + rand.Text() + vfs.TemporarySuffix
	file, err := vfs.OS.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(writeContents(file, contents.NewReader(), contents.countBytes()), file.Close()); err != nil {
		return errors.Join(err, vfs.RemoveIfExists(vfs.OS, temporaryPath))
	}
	return vfs.RenameDurably(vfs.OS, temporaryPath, finalPath)
}

// createDirectories durably creates directory and its parents below the root. A recursive mkdir would also create a root that has just been unmounted.
func (d directoryStore) createDirectories(directory string) error {
	parent := d.root
	for name := range strings.SplitSeq(directory, "/") {
		child := filepath.Join(parent, name)
		err := os.Mkdir(child, 0o700)
		if err == nil {
			err = vfs.OS.SyncDirectory(parent)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		parent = child
	}
	return nil
}

// writeContents starts writeback at each step, so that the final sync delays no voter on the same disk.
func writeContents(file vfs.File, contents io.Reader, size int64) error {
	buffer := make([]byte, min(size, writeStepBytes))
	for offset := int64(0); offset < size; offset += writeStepBytes {
		step := buffer[:min(size-offset, writeStepBytes)]
		if _, err := io.ReadFull(contents, step); err != nil {
			return err
		}
		if _, err := file.WriteAt(step, offset); err != nil {
			return err
		}
		if err := file.StartWriteback(offset, int64(len(step))); err != nil {
			return err
		}
	}
	return vfs.SyncAndDropCache(file)
}

func (d directoryStore) openObject(key string) (vfs.File, error) {
	file, err := vfs.OS.Open(filepath.Join(d.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.checkRoot(); err == nil {
			err = ErrNotFound
		}
	}
	return file, err
}

// DropCache drops the whole file, because Linux keeps a large page that a range splits.
func (d directoryStore) DropCache(key string) error {
	file, err := d.openObject(key)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.DropCache(0, 0)
}

func (d directoryStore) OpenRange(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	file, err := d.openObject(key)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

// ListKeys fails if the root is mounted or unmounted meanwhile, because a partial list must not pass for the whole.
func (d directoryStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	before, err := d.statRoot()
	if err != nil {
		return err
	}
	if _, err = os.Stat(filepath.Join(d.root, directory)); !errors.Is(err, fs.ErrNotExist) {
		if err = d.walkKeys(ctx, directory, visit); err != nil {
			return err
		}
	}
	if after, err := os.Stat(d.root); err != nil || !os.SameFile(before, after) {
		return fmt.Errorf("%s was mounted, unmounted or replaced during its listing", d.root)
	}
	return nil
}

// walkKeys visits the keys below directory, which the caller has seen.
func (d directoryStore) walkKeys(ctx context.Context, directory string, visit func(string)) error {
	return fs.WalkDir(os.DirFS(d.root), path.Clean(directory), func(key string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the directory %s disappeared during its listing, as when it is unmounted", filepath.Join(d.root, key))
		} else if err != nil {
			return err
		}
		if entry.Name() == "lost+found" {
			return fs.SkipDir // The root of a file system has it, and only root may read it.
		}
		// WalkDir would omit a subdirectory that was moved to another disk, and one whose disk is not mounted.
		if entry.Type() == fs.ModeSymlink {
			if target, err := os.Stat(filepath.Join(d.root, key)); err != nil {
				return fmt.Errorf("follow a symbolic link in the archive: %v; mount its target, or remove the link", err) //nolint:errorlint // It must not match fs.ErrNotExist.
			} else if target.IsDir() {
				return d.walkKeys(ctx, key, visit)
			}
		}
		if !entry.IsDir() && !strings.HasSuffix(key, vfs.TemporarySuffix) {
			visit(key)
		}
		return ctx.Err()
	})
}

func (d directoryStore) ListDirectories(context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(d.root + "/")
	for _, entry := range entries {
		if entry.IsDir() || entry.Type() == fs.ModeSymlink {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d directoryStore) DeleteObject(_ context.Context, key string) error {
	objectPath := filepath.Join(d.root, key)
	if err := os.Remove(objectPath); errors.Is(err, fs.ErrNotExist) {
		return d.checkRoot()
	} else if err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(objectPath))
}
