package keyversion

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	// syncBytes bounds the dirty pages that can delay a sync of the log.
	syncBytes = 8 << 20
	// mergePause follows each write of a merge, which so stays below 64 MiB/s.
	mergePause = 16 * time.Millisecond
)

var fileNamePattern = regexp.MustCompile(`^versions-([0-9a-f]{16})((\.merge)?\.tmp)?$`)

// GetFileName returns the name of a run in a Directory.
func GetFileName(id uint64) string { return fmt.Sprintf("versions-%016x", id) }

// ParseFileName also accepts the name of an incomplete run.
func ParseFileName(name string) (id uint64, isRun bool) {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	id, err := strconv.ParseUint(match[1], 16, 64)
	return id, err == nil
}

// Directory is a Destination with a file for each run.
type Directory struct {
	FS   vfs.FS
	Path string
	// IsForMerges paces the writes, and separates them from a concurrent copy of the same run.
	IsForMerges bool
}

// GetRunPath returns the file of the run with id.
func (d Directory) GetRunPath(id uint64) string { return filepath.Join(d.Path, GetFileName(id)) }

// markDamage leaves an error such as EMFILE as it is.
func markDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return err
}

type fileReader struct{ vfs.File }

func (r fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := r.File.ReadAt(buffer, offset)
	return length, markDamage(err)
}

// OpenRun implements Source.
func (d Directory) OpenRun(ctx context.Context, run Run) (RunReader, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := d.FS.Open(d.GetRunPath(run.ID))
	if err != nil {
		return nil, markDamage(err)
	}
	_ = file.DisableReadahead() // It is only a hint.
	return fileReader{file}, nil
}

// CheckRun returns a *ReadError unless the file of run exists and has its size.
func (d Directory) CheckRun(run Run) error {
	file, err := d.FS.Open(d.GetRunPath(run.ID))
	if err != nil {
		return &ReadError{Run: run, Err: markDamage(err)}
	}
	defer file.Close()
	if size, err := file.Size(); err != nil || size != run.CountBytes() {
		return &ReadError{Run: run, Err: errors.Join(fmt.Errorf("%w: it has %d bytes, expected %d", ErrDamaged, size, run.CountBytes()), err)}
	}
	return nil
}

// HasRun implements Destination, so an interrupted copy of a Store keeps its complete runs.
func (d Directory) HasRun(run Run) bool { return d.CheckRun(run) == nil }

// WriteRun implements Destination.
func (d Directory) WriteRun(ctx context.Context, id uint64, write func(io.Writer) error) (string, error) {
	output, temporaryPath := fileWriter{}, d.GetRunPath(id)+vfs.TemporarySuffix
	if d.IsForMerges {
		temporaryPath = d.GetRunPath(id) + ".merge" + vfs.TemporarySuffix
		output.pause = func() { notify.Sleep(ctx, mergePause) }
	}
	var err error
	if output.file, err = d.FS.Create(temporaryPath); err != nil {
		return "", err
	}
	if err = write(&output); err == nil {
		err = output.file.Sync()
	}
	if err = errors.Join(err, output.file.Close()); err != nil {
		return "", errors.Join(err, d.FS.Remove(temporaryPath))
	}
	return "", vfs.RenameDurably(d.FS, temporaryPath, d.GetRunPath(id))
}

type fileWriter struct {
	file      vfs.File
	byteCount int64
	pause     func()
}

func (w *fileWriter) Write(chunk []byte) (int, error) {
	length, err := w.file.WriteAt(chunk, w.byteCount)
	if err == nil {
		err = w.file.StartWriteback(w.byteCount, int64(length))
	}
	if w.byteCount += int64(length); err == nil && w.byteCount%syncBytes == 0 {
		err = w.file.Sync()
	}
	if w.pause != nil {
		w.pause()
	}
	return length, err
}

// RemoveRuns removes the files for which isUsed is false. It calls that only after it has listed the directory.
func (d Directory) RemoveRuns(isUsed func(id uint64) bool) error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if id, isRun := ParseFileName(name); isRun && !isUsed(id) {
			err = errors.Join(err, vfs.RemoveIfExists(d.FS, filepath.Join(d.Path, name)))
		}
	}
	return err
}
