// Package objectstore keeps immutable objects in an S3-compatible bucket or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// ErrMissing is wrapped when the store answers and lacks an object, or the requested part of it.
var ErrMissing = errors.New("the object is missing or truncated")

// ErrNotFound is the ErrMissing of a whole object.
var ErrNotFound = fmt.Errorf("%w", ErrMissing)

// ErrOffline is wrapped for an intact object in a storage class that needs a restore request before a read.
var ErrOffline = errors.New("the object is in an offline storage class, such as Glacier; send the store a restore request for it")

// unreadableError marks a bucket's reply for IsUnreadable.
type unreadableError struct{ error }

func (e unreadableError) Unwrap() error { return e.error }

// IsUnreadable reports whether err is how a store reports damage that it has detected itself: an I/O
// error, a server error or a closed connection. A store that is down can return the same errors.
func IsUnreadable(err error) bool {
	return IsServerError(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// IsServerError selects the errors of IsUnreadable that come from a bucket: a 5xx reply or a closed connection.
func IsServerError(err error) bool { return errors.As(err, new(unreadableError)) }

// IsThrottled reports whether a bucket has answered that it is overloaded or briefly unavailable.
func IsThrottled(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
}

// IsAccessDenied reports whether the store has answered that the caller lacks a permission, or must first send a restore request.
func IsAccessDenied(err error) bool {
	var response minio.ErrorResponse
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrOffline) || errors.As(err, &response) && response.Code == minio.AccessDenied
}

// Store is safe for concurrent use. Keys are relative paths with forward slashes.
type Store interface {
	// PutObject durably and atomically creates or replaces an object.
	PutObject(ctx context.Context, key string, contents Contents) error
	// OpenRange reads up to length bytes, at least 1, from offset. The reader returns an
	// unwrapped io.EOF only at the end of the range or object, and never an unwrapped io.ErrUnexpectedEOF.
	OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// DropCache makes later reads of an object come from the store, and not from this host's memory.
	DropCache(key string) error
	// ListKeys calls visit for every key below directory, which is "" for all keys.
	ListKeys(ctx context.Context, directory string, visit func(key string)) error
	// ListDirectories returns the first elements of the keys that have several. It may include an empty directory.
	ListDirectories(ctx context.Context) ([]string, error)
	// DeleteObject also succeeds for a missing object.
	DeleteObject(ctx context.Context, key string) error
	// String names the location, without credentials.
	String() string
}

// Config holds the flags that select a Store.
type Config struct {
	// Location is a directory, or s3://BUCKET/PREFIX?endpoint=URL&region=REGION.
	Location string
	// CredentialsFile is an AWS credentials file. If it is empty, the environment has the keys.
	CredentialsFile string
	// RetriesThrottling makes a bucket repeat its reads and listings while it answers 503 or 429, for a caller that would otherwise give up.
	RetriesThrottling bool
}

// IsDirectory reports whether Location is a path and not a URL.
func (c Config) IsDirectory() bool { return !strings.Contains(c.Location, ":/") }

// Open validates config. It does not contact the store, which may be down.
func Open(config Config) (Store, error) {
	switch {
	case config.Location == "":
		return nil, errors.New("--archive is empty; use " + locationSyntax)
	case !config.IsDirectory():
		return openBucket(config)
	case config.CredentialsFile != "":
		return nil, errors.New("--archive-credentials does not apply to a directory; remove it, or start --archive with s3://")
	}
	root, err := filepath.Abs(config.Location)
	return directoryStore{root: root}, err
}
