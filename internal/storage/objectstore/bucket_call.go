package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// callPolicy has the deadline and the retries of every request to a bucket.
type callPolicy struct {
	stallTimeout time.Duration
	// retriesThrottling is Config.RetriesThrottling.
	retriesThrottling bool
}

// call is one attempt. Its context ends once the store has made no progress for the stall timeout.
type call struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	stallTimer   *time.Timer
	stallTimeout time.Duration
}

// runCall repeats attempt after a transient error: once, and with retriesThrottling for up to maxRetryDuration while the store throttles.
func (p callPolicy) runCall(ctx context.Context, maxRetryDuration time.Duration, attempt func(*call) error) error {
	current, err := p.beginCall(ctx, maxRetryDuration, attempt)
	current.finish()
	return err
}

// beginCall is runCall for a reply with a body. The caller must finish the result.
func (p callPolicy) beginCall(ctx context.Context, maxRetryDuration time.Duration, attempt func(*call) error) (*call, error) {
	for retryCount, deadline := 0, time.Now().Add(maxRetryDuration); ; retryCount++ {
		current := &call{stallTimeout: p.stallTimeout}
		current.ctx, current.cancel = context.WithCancelCause(ctx)
		current.stallTimer = time.AfterFunc(p.stallTimeout, func() { current.cancel(fmt.Errorf("the store made no progress for %s", p.stallTimeout)) })
		err := attempt(current)
		if current.stallTimer.Stop(); err == nil {
			return current, nil
		} else if current.ctx.Err() != nil {
			return current, context.Cause(current.ctx)
		}
		current.finish()
		mayRetry := retryCount == 0 && isTransient(err) || p.retriesThrottling && IsThrottled(err) && time.Now().Before(deadline)
		if !mayRetry || !notify.Sleep(ctx, backoff.AddJitter(retryBackoff.GetNthDelay(retryCount), rand.Float64())) {
			return current, err
		}
	}
}

func isTransient(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode >= http.StatusInternalServerError || IsThrottled(err) || response.Code == "RequestTimeout" || errors.As(err, new(*url.Error))
}

func (c *call) finish() {
	c.stallTimer.Stop()
	c.cancel(nil)
}

// runUntimed runs the caller's own work, such as a wait for its rate limit, which is no stall of the store.
func (c *call) runUntimed(work func()) {
	c.stallTimer.Stop()
	defer c.stallTimer.Reset(c.stallTimeout)
	work()
}

// requestBody counts each read of an upload as progress.
type requestBody struct {
	source io.Reader
	call   *call
}

func (r requestBody) Read(buffer []byte) (length int, err error) {
	r.call.runUntimed(func() { length, err = r.source.Read(buffer) })
	return length, err
}

// responseBody wraps the error of a closed connection, which would otherwise pass for a truncated object.
type responseBody struct {
	source io.ReadCloser
	call   *call
}

func (r responseBody) Read(buffer []byte) (int, error) {
	r.call.stallTimer.Reset(r.call.stallTimeout)
	length, err := r.source.Read(buffer)
	switch r.call.stallTimer.Stop(); {
	case err == nil || errors.Is(err, io.EOF):
	case r.call.ctx.Err() != nil:
		err = context.Cause(r.call.ctx)
	default:
		err = fmt.Errorf("the connection closed during the reply: %w", unreadableError{err})
	}
	return length, err
}

func (r responseBody) Close() error {
	defer r.call.finish()
	return r.source.Close()
}
