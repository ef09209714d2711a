package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// versionPartBytes is the size of each object of a run but the last. It is a multiple of keyversion.TransferBytes.
const versionPartBytes = 16 << 20

// versionStore is the keyversion.Destination of checkpoints. A run's Location is its directory.
type versionStore struct {
	store indexStore
	// directory takes the new runs.
	directory string
}

func getVersionPartKey(directory string, id uint64, partIndex int64) string {
	return path.Join(directory, fmt.Sprintf("%s-%d", keyversion.GetFileName(id), partIndex))
}

func (s versionStore) OpenRun(ctx context.Context, run keyversion.Run) (keyversion.RunReader, error) {
	return keyversion.ReadFunc(func(byteOffset, length int64) ([]byte, error) {
		key := getVersionPartKey(run.Location, run.ID, byteOffset/versionPartBytes)
		contents, err := retryRead(ctx, func() ([]byte, error) { return s.store.ReadRange(ctx, key, byteOffset%versionPartBytes, length) })
		if errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w: %w", keyversion.ErrDamaged, err)
		}
		return contents, err
	}), nil
}

func (versionStore) HasRun(run keyversion.Run) bool {
	_, isArchived := run.Source.(versionStore)
	return isArchived
}

func (s versionStore) WriteRun(ctx context.Context, id uint64, write func(io.Writer) error) (string, error) {
	output := partWriter{writePart: func(partIndex int64, contents []byte) error {
		return s.store.WriteObject(ctx, getVersionPartKey(s.directory, id, partIndex), contents)
	}}
	if err := write(&output); err != nil || len(output.pending) == 0 {
		return s.directory, err
	}
	return s.directory, output.writePart(output.partCount, output.pending)
}

// partWriter takes chunks of keyversion.TransferBytes, and a shorter last one.
type partWriter struct {
	writePart func(partIndex int64, contents []byte) error
	pending   []byte
	partCount int64
}

func (w *partWriter) Write(chunk []byte) (_ int, err error) {
	if w.pending = append(w.pending, chunk...); len(w.pending) == versionPartBytes {
		err = w.writePart(w.partCount, w.pending)
		w.pending, w.partCount = nil, w.partCount+1
	}
	return len(chunk), err
}

// FindVersionDamage returns the archived run of key versions that err shows to be damaged or missing.
func FindVersionDamage(err error) (_ keyversion.Run, isDamaged bool) {
	if failure, isReadError := errors.AsType[*keyversion.ReadError](err); isReadError && errors.Is(err, keyversion.ErrDamaged) {
		return failure.Run, versionStore{}.HasRun(failure.Run)
	}
	return keyversion.Run{}, false
}

// verifyVersionRuns wraps ErrDamaged if one of runs is damaged or missing.
func verifyVersionRuns(ctx context.Context, runs ...keyversion.Run) error {
	for _, run := range runs {
		if err := run.CopyTo(ctx, io.Discard); errors.Is(err, keyversion.ErrDamaged) {
			return newDamageError(getVersionPartKey(run.Location, run.ID, 0), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
