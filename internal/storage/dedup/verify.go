package dedup

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// DirectoryName is the subdirectory of a voter's data directory that holds its index.
const DirectoryName = "index"

// Verify checks every checksum of the index in path, writes nothing, and calls reportDamage for
// each damaged file. An index that was never flushed is intact, and so is one that has yet to download a summary.
func Verify(fileSystem vfs.FS, path string, reportDamage func(path, detail string)) error {
	files := directory{fs: fileSystem, path: path}
	filterDamage := func(name string, err error) error {
		if errors.Is(err, ErrDamaged) || errors.Is(err, errDamagedSummary) {
			reportDamage(files.getPath(name), err.Error())
			return nil
		}
		return err
	}
	contents, err := files.readManifest()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return filterDamage(manifestName, err)
	}
	for _, descriptor := range slices.Concat(contents.runs, files.listStoredSummaries(contents)) {
		if err := filterDamage(descriptor.getFileName(), files.verifyRun(descriptor)); err != nil {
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
	return verifyPages(opened.getPageCount(), opened.scanPages)
}

// verifyPages returns the first error of readPages, which verifies what it reads.
func verifyPages(pageCount int, readPages func(pageBuffer, int) error) (err error) {
	for scanner := newPageScanner(readPages, 0, pageCount, transferPages); err == nil && scanner.hasNext(); {
		_, err = scanner.readNext()
	}
	return err
}

// listStoredSummaries returns the summaries of contents whose files exist.
func (d directory) listStoredSummaries(contents manifest) (summaries []runDescriptor) {
	names, _ := d.fs.List(d.path) // After an error, all count as missing.
	for _, current := range contents.archived.runs {
		if slices.Contains(names, current.summary.getFileName()) {
			summaries = append(summaries, current.summary)
		}
	}
	return summaries
}
