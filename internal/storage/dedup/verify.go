package dedup

import (
	"errors"
	"io/fs"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// DirectoryName is the subdirectory of a voter's data directory that holds its index.
const DirectoryName = "index"

// Verify checks every checksum of the index in path, writes nothing, and calls reportDamage for
// each damaged file. An index that was never flushed is intact.
func Verify(fileSystem vfs.FS, path string, reportDamage func(path, detail string)) error {
	files := directory{fs: fileSystem, path: path}
	filterDamage := func(name string, err error) error {
		if errors.Is(err, ErrDamaged) {
			reportDamage(files.getPath(name), err.Error())
			return nil
		}
		return err
	}
	contents, err := files.readManifest()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return filterDamage(manifestName, err)
	}
	for _, descriptor := range contents.runs {
		if err := filterDamage(formatRunName(descriptor.number), files.verifyRun(descriptor)); err != nil {
			return err
		}
	}
	return nil
}

func (d directory) verifyRun(descriptor runDescriptor) error {
	opened, err := d.loadRun(descriptor)
	if err != nil {
		return err
	}
	for scanner := newPageScanner(opened, 0, opened.getPageCount(), transferPages); err == nil && scanner.hasNext(); {
		_, err = scanner.readNext()
	}
	return err
}
