package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// rangeReader bounds the time of small reads. During an outage it lets one read at a time try
// the store, and fails the others at once.
type rangeReader struct {
	store   objectstore.Store
	timeout time.Duration
	slots   *semaphore.Weighted
	shared  singleflight.Group
	// outage is the error of the latest read, if the store did not answer it.
	outage    atomic.Pointer[error]
	isProbing atomic.Bool
}

func newRangeReader(store objectstore.Store, timeout time.Duration) *rangeReader {
	return &rangeReader{store: store, timeout: timeout, slots: semaphore.NewWeighted(maxRangeReads)}
}

// readRange returns exactly length bytes, which concurrent callers may share.
func (r *rangeReader) readRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	results := r.shared.DoChan(fmt.Sprintln(key, offset, length), func() (any, error) { return r.readUnlessDown(key, offset, length) })
	select {
	case result := <-results:
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *rangeReader) readUnlessDown(key string, offset, length int64) ([]byte, error) {
	if outage := r.outage.Load(); outage != nil {
		if r.isProbing.Swap(true) {
			return nil, *outage
		}
		defer r.isProbing.Store(false)
	}
	contents, err := r.readWithTimeout(key, offset, length)
	if err = classifyReadError(r.store, key, err); err == nil || errors.Is(err, ErrDamaged) {
		r.outage.Store(nil)
	} else {
		r.outage.Store(&err)
	}
	return contents, err
}

// readWithTimeout reads on another goroutine, because no context interrupts a read of a file.
func (r *rangeReader) readWithTimeout(key string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), r.timeout, fmt.Errorf("no reply within %s", r.timeout))
	defer cancel()
	if r.slots.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	contents, result := make([]byte, length), make(chan error, 1)
	go func() {
		defer r.slots.Release(1)
		body, err := r.store.OpenRange(ctx, key, offset, length)
		if err == nil {
			_, err = io.ReadFull(body, contents)
			body.Close()
		}
		result <- err
	}()
	select {
	case err := <-result:
		return contents, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// classifyReadError separates damage to one object from an outage of the store.
func classifyReadError(store objectstore.Store, key string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objectstore.ErrMissing):
		return newDamageError(key, err)
	case err == io.ErrUnexpectedEOF || err == io.EOF: //nolint:errorlint // A wrapped EOF is a closed connection, and not a short object.
		return newDamageError(key, objectstore.ErrMissing)
	}
	return newOutageError(store, err)
}

func newOutageError(store objectstore.Store, cause error) error {
	return fmt.Errorf("the archive %s is unavailable: %w", store, cause)
}
