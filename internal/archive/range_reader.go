package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/event"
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
	// serverErrorTimeout is how long the server errors for one object count as an outage, and not as damage.
	// unreadableKeys has the objects whose errors have lasted that long.
	serverErrorTimeout time.Duration
	unreadableKeys     sync.Map
	// throttledKeys has the objects whose latest reads all got 503.
	throttledKeys *lru.Cache[string, failureSeries]
	// listedKeys has the objects that ListClusters has seen, unless serverErrorTimeout is 0.
	listedKeys sync.Map
	// notFoundDeadline, unless nil, ends the wait for those of listedKeys that the store does not find.
	notFoundDeadline atomic.Pointer[time.Time]
	// hasObjectReturned is true once such a wait has ended before its deadline, which shows an outage that may have shortened a listing.
	hasObjectReturned atomic.Bool
}

type failureSeries struct {
	startTime time.Time
	count     int
}

func newRangeReader(store objectstore.Store, timeout time.Duration) *rangeReader {
	r := &rangeReader{store: store, timeout: timeout, slots: semaphore.NewWeighted(maxRangeReads)}
	r.throttledKeys, _ = lru.New[string, failureSeries](maxSuspectCount) // New fails only for a size below 1.
	return r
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
	var contents []byte
	err := r.runRead(key, func() (err error) {
		contents, err = r.readWithTimeout(key, offset, length)
		return err
	})
	if err == nil || errors.Is(err, ErrDamaged) {
		r.outage.Store(nil)
	} else {
		r.outage.Store(&err)
	}
	return contents, err
}

func (r *rangeReader) readWithTimeout(key string, offset, length int64) ([]byte, error) {
	contents := make([]byte, length)
	return contents, r.runWithTimeout(func(ctx context.Context) error { return r.fillBuffer(ctx, key, offset, contents) })
}

func (r *rangeReader) fillBuffer(ctx context.Context, key string, offset int64, buffer []byte) error {
	body, err := r.store.OpenRange(ctx, key, offset, int64(len(buffer)))
	if err == nil {
		_, err = io.ReadFull(body, buffer)
		body.Close()
	}
	return err
}

// runWithTimeout calls request on another goroutine, because no context interrupts a read of a file.
func (r *rangeReader) runWithTimeout(request func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(context.Background(), r.timeout, fmt.Errorf("no reply within %s", r.timeout))
	defer cancel()
	if r.slots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return runUntilDone(ctx, func() error {
		defer r.slots.Release(1)
		return request(ctx)
	})
}

// runUntilDone returns when ctx ends, even if run is still blocked by a hung mount.
func runUntilDone(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// runRead calls read, which reads the object key, and classifies its error. A store reports damage that
// it detects with the errors of an outage. They count as damage if they repeat while another object is readable.
func (r *rangeReader) runRead(key string, read func() error) error {
	err := r.retryListedObject(key, read)
	// A voter writes an offline object again if it has its events. A restore must not discard them.
	if errors.Is(err, objectstore.ErrOffline) && r.serverErrorTimeout == 0 {
		return newDamageError(key, err)
	}
	deadline := time.Now().Add(r.serverErrorTimeout)
	for attempt := 1; objectstore.IsUnreadable(err) && r.canReadOtherObject(key); attempt++ {
		_, hasTimedOut := r.unreadableKeys.Load(key)
		switch {
		case attempt < unreadableAttemptCount:
		case r.serverErrorTimeout == 0 && objectstore.IsThrottled(err) && !r.isThrottledPersistently(key):
			return newOutageError(r.store, err)
		case r.serverErrorTimeout == 0 || !objectstore.IsServerError(err):
			return newDamageError(key, err)
		case hasTimedOut || time.Now().After(deadline):
			r.unreadableKeys.Store(key, true)
			return newDamageError(key, fmt.Errorf("the store failed its reads for %s, so repeat the command if that is an outage: %w", r.serverErrorTimeout, err))
		default:
			time.Sleep(serverErrorRetryDelay)
		}
		err = r.retryListedObject(key, read)
	}
	if err == nil {
		r.throttledKeys.Remove(key)
	}
	return classifyReadError(r.store, key, err)
}

// isThrottledPersistently counts a read of key that got 503 while another object was readable. A busy store answers
// so at random, and some stores do for an object that they have lost. Only the second repeats without a success.
func (r *rangeReader) isThrottledPersistently(key string) bool {
	series, exists := r.throttledKeys.Get(key)
	if !exists {
		series.startTime = time.Now()
	}
	series.count++
	r.throttledKeys.Add(key, series)
	return series.count >= minThrottledReadCount && time.Since(series.startTime) >= minThrottledDuration
}

// retryListedObject repeats read for serverErrorTimeout while the store does not find an object that it has listed.
// All objects share that wait until one of them returns, so that many lost objects delay the caller only once.
// An expired wait counts for another serverErrorTimeout. A later miss may be a new outage, and starts a new wait.
func (r *rangeReader) retryListedObject(key string, read func() error) error {
	err := read()
	if _, isListed := r.listedKeys.Load(key); !isListed || !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	deadline := time.Now().Add(r.serverErrorTimeout)
	if previous := r.notFoundDeadline.Load(); previous != nil && time.Since(*previous) > r.serverErrorTimeout {
		r.notFoundDeadline.CompareAndSwap(previous, nil)
	}
	if !r.notFoundDeadline.CompareAndSwap(nil, &deadline) {
		deadline = *cmp.Or(r.notFoundDeadline.Load(), &deadline)
	}
	for time.Now().Before(deadline) {
		time.Sleep(serverErrorRetryDelay)
		if err = read(); !errors.Is(err, objectstore.ErrNotFound) {
			r.notFoundDeadline.Store(nil)
			r.hasObjectReturned.Store(true)
			return err
		}
	}
	if !r.canReadOtherObject(key) {
		return fmt.Errorf("it listed %s, and finds neither that object nor others", key)
	}
	return fmt.Errorf("the store listed it and does not find it, so repeat the command if that is an outage: %w", err)
}

// canReadOtherObject tries the registrations of the cluster of key, and then the objects beside key.
// A listing alone proves nothing, because a store may keep its keys apart from the contents.
func (r *rangeReader) canReadOtherObject(key string) bool {
	cluster, _, _ := strings.Cut(key, "/")
	clusterID, _ := event.ParseClusterID(cluster) // A derived object has no cluster, and so no registrations.
	return r.runWithTimeout(func(ctx context.Context) error {
		for _, directory := range []string{getRegistrationKey(clusterID, ""), path.Dir(key)} {
			var otherKeys []string
			listCtx, stopListing := context.WithCancel(ctx)
			_ = r.store.ListKeys(listCtx, directory, func(otherKey string) { // Any listed key will do.
				if len(otherKeys) == maxOtherObjectCount {
					stopListing()
				} else if otherKey != key {
					otherKeys = append(otherKeys, otherKey)
				}
			})
			stopListing()
			for _, otherKey := range otherKeys {
				if r.store.DropCache(otherKey) == nil && r.fillBuffer(ctx, otherKey, 0, make([]byte, 1)) == nil {
					return nil
				}
			}
		}
		return objectstore.ErrMissing
	}) == nil
}

// classifyReadError separates damage to one object from an outage of the store.
func classifyReadError(store objectstore.Store, key string, err error) error {
	switch {
	case err == nil, errors.Is(err, ErrDamaged):
		return err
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
