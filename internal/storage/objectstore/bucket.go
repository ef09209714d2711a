package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// bucketStore keeps objects below a prefix of an S3-compatible bucket.
type bucketStore struct {
	client *minio.Core
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
	// retriesThrottling is Config.RetriesThrottling.
	retriesThrottling bool
}

func formatPrefix(directory string) string {
	return strings.TrimPrefix(strings.Trim(directory, "/")+"/", "/")
}

func (b bucketStore) String() string { return "s3://" + b.bucket + "/" + b.prefix }

// PutObject sends Content-MD5, which a bucket with Object Lock requires. The signature covers that
// header, so the body needs no SHA-256.
func (b bucketStore) PutObject(ctx context.Context, key string, contents Contents) error {
	_, err := b.client.PutObject(ctx, b.bucket, b.prefix+key, contents.NewReader(), contents.countBytes(), contents.computeMD5(), "",
		minio.PutObjectOptions{DisableContentSha256: true})
	return explainError(err)
}

func (b bucketStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, _, header, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	for deadline := time.Now().Add(readRetryDuration); b.waitForRetry(ctx, err, deadline); {
		body, _, header, err = b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	}
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return nil, ErrNotFound
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, ErrMissing
	case response.Code == "InvalidObjectState":
		return nil, fmt.Errorf("get %s: %w", key, ErrOffline)
	case response.StatusCode >= http.StatusInternalServerError && response.Code != "SlowDown", errors.As(err, new(*url.Error)) && ctx.Err() == nil:
		return nil, fmt.Errorf("get %s: %w", key, unreadableError{err})
	case err != nil:
		return nil, fmt.Errorf("get %s: %w", key, explainError(err))
	case offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)):
		body.Close()
		return nil, fmt.Errorf("get %s: the reply does not start at byte %d; the endpoint and any proxy must support the Range header", key, offset)
	}
	return responseBody{ReadCloser: body, ctx: ctx}, nil
}

// DropCache does nothing, because the client has no cache.
func (bucketStore) DropCache(string) error { return nil }

// responseBody wraps the error of a closed connection, which would otherwise pass for a truncated object.
type responseBody struct {
	io.ReadCloser
	ctx context.Context
}

func (r responseBody) Read(buffer []byte) (int, error) {
	length, err := r.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && r.ctx.Err() == nil {
		err = fmt.Errorf("the connection closed during the reply: %w", unreadableError{err})
	}
	return length, err
}

// explainError adds the remedy to the replies whose own text lacks it.
func explainError(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.AccessDenied:
		return fmt.Errorf("%w (the keys need s3:GetObject, s3:PutObject and s3:ListBucket, and kms:Decrypt if the bucket uses KMS; without s3:ListBucket, a missing object gets this reply too)", err)
	case response.Region != "" && (response.StatusCode == http.StatusMovedPermanently || response.Code == minio.AuthorizationHeaderMalformed):
		return fmt.Errorf("%w (the bucket is in region %.30q; correct endpoint and region in --archive)", err, response.Region)
	}
	return err
}

// waitForRetry reports whether the request that returned err is to be repeated now.
func (b bucketStore) waitForRetry(ctx context.Context, err error, deadline time.Time) bool {
	return b.retriesThrottling && IsThrottled(err) && time.Now().Before(deadline) && notify.Sleep(ctx, throttlingRetryDelay/2+rand.N(throttlingRetryDelay))
}

// ListKeys resumes a throttled listing after its last key, because a long one would otherwise never end.
func (b bucketStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + formatPrefix(directory), Recursive: true}
	for deadline := time.Now().Add(listingRetryDuration); ; {
		lastKey, err := b.listKeysOnce(ctx, options, visit)
		if lastKey != "" {
			options.StartAfter, deadline = lastKey, time.Now().Add(listingRetryDuration)
		}
		if !b.waitForRetry(ctx, err, deadline) {
			return explainError(err)
		}
	}
}

func (b bucketStore) listKeysOnce(ctx context.Context, options minio.ListObjectsOptions, visit func(string)) (lastKey string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(listingStallTimeout, func() { cancel(fmt.Errorf("the listing made no progress for %s", listingStallTimeout)) })
	defer stallTimer.Stop()
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return lastKey, cmp.Or(context.Cause(ctx), object.Err)
		}
		if stallTimer.Reset(listingStallTimeout); object.Key > options.StartAfter {
			lastKey = object.Key
			visit(strings.TrimPrefix(object.Key, b.prefix))
		}
	}
	return lastKey, context.Cause(ctx) // The iterator ends silently when ctx does, and a partial list must not pass for the whole.
}

func (b bucketStore) ListDirectories(ctx context.Context) (names []string, _ error) {
	_, err := b.listKeysOnce(ctx, minio.ListObjectsOptions{Prefix: b.prefix}, func(key string) {
		if name, _, isDirectory := strings.Cut(key, "/"); isDirectory && !slices.Contains(names, name) {
			names = append(names, name)
		}
	})
	return names, explainError(err)
}

func (b bucketStore) DeleteObject(ctx context.Context, key string) error {
	if err := b.client.RemoveObject(ctx, b.bucket, b.prefix+key, minio.RemoveObjectOptions{}); err != nil {
		return fmt.Errorf("delete %s, which needs s3:DeleteObject: %w", key, err)
	}
	return nil
}
