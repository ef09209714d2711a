package objectstore

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucketStore keeps objects below a prefix of an S3-compatible bucket.
type bucketStore struct {
	client *minio.Core
	// newListingClient returns a copy of client whose requests end with the context that getContext returns.
	newListingClient func(getContext func() context.Context) (*minio.Core, error)
	bucket           string
	// prefix is empty or ends with a slash.
	prefix string
	// encryption is nil unless uploads must name their server-side encryption.
	encryption encrypt.ServerSide
	callPolicy
}

func formatPrefix(directory string) string {
	return strings.TrimPrefix(strings.Trim(directory, "/")+"/", "/")
}

func (b bucketStore) String() string { return "s3://" + b.bucket + "/" + b.prefix }

// PutObject sends Content-MD5, which a bucket with Object Lock requires, or CRC32C to a directory bucket, which refuses that.
// The signature covers either header, so the body needs no SHA-256.
func (b bucketStore) PutObject(ctx context.Context, key string, contents Contents) error {
	options, digest := minio.PutObjectOptions{DisableContentSha256: true, ServerSideEncryption: b.encryption}, ""
	if s3utils.IsS3ExpressBucket(b.bucket) {
		options.UserMetadata = map[string]string{minio.ChecksumCRC32C.Key(): contents.computeDigest(minio.ChecksumCRC32C.Hasher())}
	} else {
		digest = contents.computeDigest(md5.New())
	}
	return explainError(b.runCall(ctx, writeRetryDuration, func(attempt *call) error {
		_, err := b.client.PutObject(attempt.ctx, b.bucket, b.prefix+key, requestBody{contents.NewReader(), attempt}, contents.countBytes(), digest, "", options)
		return err
	}))
}

func (b bucketStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	var body io.ReadCloser
	var header http.Header
	opened, err := b.beginCall(ctx, readRetryDuration, func(attempt *call) (err error) {
		body, _, header, err = b.client.GetObject(attempt.ctx, b.bucket, b.prefix+key, options)
		return err
	})
	if body = (responseBody{body, opened}); err != nil {
		opened.finish()
	}
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey, response.Code == minio.AccessDenied && b.isAbsentFromListing(ctx, key):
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
	return body, nil
}

// DropCache does nothing, because the client has no cache.
func (bucketStore) DropCache(string) error { return nil }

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

func (b bucketStore) DeleteObject(ctx context.Context, key string) error {
	if err := b.runCall(ctx, writeRetryDuration, func(attempt *call) error {
		return b.client.RemoveObject(attempt.ctx, b.bucket, b.prefix+key, minio.RemoveObjectOptions{})
	}); err != nil {
		return fmt.Errorf("delete %s, which needs s3:DeleteObject: %w", key, err)
	}
	return nil
}
