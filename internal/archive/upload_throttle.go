package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// uploadThrottle delays uploads after one that the store accepted and that then failed its verification.
// A versioned bucket keeps and charges for every copy. It is safe for concurrent use.
type uploadThrottle struct {
	unverified atomic.Pointer[unverifiedUpload]
}

type unverifiedUpload struct {
	verify    func(context.Context) error
	err       error
	retryTime time.Time
	// damageDelay is the delay after the latest of consecutive damaged uploads.
	damageDelay time.Duration
}

// admitUpload returns the reason not to upload yet. If the last upload could not be read, it reads that again.
func (t *uploadThrottle) admitUpload(ctx context.Context) error {
	last := t.unverified.Load()
	switch {
	case last == nil || !time.Now().Before(last.retryTime):
		return nil
	case errors.Is(last.err, ErrDamaged):
		return last.err
	}
	if err := last.verify(ctx); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	t.unverified.CompareAndSwap(last, nil)
	return nil
}

// verifyUpload calls verify for an object that the store has accepted, and records the result.
func (t *uploadThrottle) verifyUpload(ctx context.Context, verify func(context.Context) error) error {
	err := verify(ctx)
	switch {
	case err == nil:
		t.unverified.Store(nil)
	case errors.Is(err, ErrDamaged):
		var delay time.Duration
		if last := t.unverified.Load(); last != nil {
			delay = last.damageDelay
		}
		delay = backoff.Policy{Min: uploadRetryDelay, Max: maxDamagedUploadDelay}.GetDelay(delay)
		t.unverified.Store(&unverifiedUpload{err: err, retryTime: time.Now().Add(delay), damageDelay: delay})
	case ctx.Err() == nil:
		t.unverified.Store(&unverifiedUpload{verify: verify, err: err, retryTime: time.Now().Add(unreadableUploadDelay)})
	}
	return err
}
