package keyindex

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// runWriter holds the temporary files of a new run.
type runWriter struct {
	*Index
	id    runID
	files map[fileKind]vfs.File
	paths map[fileKind]string
}

// createRun reserves space, and installs the files that write has produced.
func (x *Index) createRun(id runID, space spaceRequest, write func(*runWriter) error) error {
	if err := x.store.reserveSpace(space); err != nil {
		return err
	}
	defer x.store.releaseSpace(space.byteCount)
	writer := &runWriter{Index: x, id: id, files: map[fileKind]vfs.File{}, paths: map[fileKind]string{}}
	defer writer.removeTemporaryFiles()
	if err := write(writer); err != nil {
		return err
	}
	created, err := x.openRun(id, writer.files[fileEntries] != nil, func(span pageSpan) ([]byte, error) {
		return x.store.readPagesAt(writer.paths[fileFences], span)
	})
	if err != nil {
		return err
	}
	created.isVerified, created.isArchived = true, !created.hasLocalEntries
	return x.store.installRun(created, writer.paths)
}

func (w *runWriter) removeTemporaryFiles() {
	for kind, file := range w.files {
		file.Close()
		w.store.removeFile(w.paths[kind])
	}
}

// writePages waits for the turn of step, and so paces the merge or the copy that produces the pages.
func (w *runWriter) writePages(ctx context.Context, step background.Step, kind fileKind, firstPage int, pages []byte) error {
	step.ByteCount = len(pages)
	if err := w.scheduler.WaitForBudget(ctx, step); err != nil {
		return err
	}
	if w.files[kind] == nil {
		// A merge and a copy may produce one run at the same time.
		path := w.store.getPath(fileID{w.id, kind}) + "." + rand.Text() + vfs.TemporarySuffix
		file, err := w.store.fileSystem.Create(path)
		if err != nil {
			return err
		}
		w.files[kind], w.paths[kind] = file, path
	}
	position := int64(firstPage) * int64(w.store.pageBytes)
	if _, err := w.files[kind].WriteAt(pages, position); err != nil {
		return err
	}
	if start, end := position/writebackBytes, (position+int64(len(pages)))/writebackBytes; start < end {
		if err := w.files[kind].StartWriteback(start*writebackBytes, (end-start)*writebackBytes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// writeMerged writes both files from the entries of sources.
func (w *runWriter) writeMerged(ctx context.Context, sources []entrySource) error {
	newEncoder := func(kind fileKind) *pageEncoder {
		return w.store.newPageEncoder(fileID{w.id, kind}, func(number int, page []byte) error {
			step := background.Step{Class: background.ClassKeyIndexMerge, RequiredRate: float64(w.requiredMergeRate.Load())}
			return w.writePages(ctx, step, kind, number, page)
		})
	}
	entries, fences := newEncoder(fileEntries), newEncoder(fileFences)
	if err := mergeSources(sources, func(next entry) error {
		startsPage, err := entries.addEntry(next)
		if startsPage {
			_, err = fences.addEntry(next)
		}
		return err
	}); err != nil {
		return err
	}
	return errors.Join(entries.endFile(), fences.endFile())
}

// copyFile writes one file from another member's pages.
func (w *runWriter) copyFile(ctx context.Context, kind fileKind, pageCount int, readPages pageReader) error {
	for first := 0; first < pageCount; first += transferPages {
		pages, err := readPages(pageSpan{fileID{w.id, kind}, first, min(transferPages, pageCount-first)})
		if err == nil {
			err = w.writePages(ctx, background.Step{Class: background.ClassKeyIndexCopy}, kind, first, pages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
