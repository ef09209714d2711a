package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// contextTransport gives requests a context. The library's only call that takes a continuation token has none.
type contextTransport struct {
	http.RoundTripper
	getContext func() context.Context
}

func (t contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.RoundTripper.RoundTrip(request.WithContext(t.getContext()))
}

// listObjects visits the keys with prefix, and with a delimiter also the directories. Each page is a call with its own timeout and retries.
// Only the store's token continues a listing: the keys may have any order, and a page may be empty.
func (b bucketStore) listObjects(ctx context.Context, prefix, delimiter string, visit func(key string)) error {
	var attemptContext context.Context
	client, err := b.newListingClient(func() context.Context { return attemptContext })
	if err != nil {
		return err
	}
	for token := ""; ; {
		var page minio.ListBucketV2Result
		if err := b.runCall(ctx, listingRetryDuration, func(attempt *call) (err error) {
			attemptContext = attempt.ctx
			page, err = client.ListObjectsV2(b.bucket, b.prefix+prefix, "", token, delimiter, 0)
			return err
		}); err != nil {
			return explainError(err)
		}
		for _, object := range page.Contents {
			visit(strings.TrimPrefix(object.Key, b.prefix))
		}
		for _, directory := range page.CommonPrefixes {
			visit(strings.TrimPrefix(directory.Prefix, b.prefix))
		}
		if !page.IsTruncated {
			return nil
		} else if page.NextContinuationToken == token {
			return fmt.Errorf("the listing of %s%s repeats its continuation token; the endpoint and any proxy must support ListObjectsV2", b, prefix)
		}
		token = page.NextContinuationToken
	}
}

func (b bucketStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	return b.listObjects(ctx, formatPrefix(directory), "", visit)
}

func (b bucketStore) ListDirectories(ctx context.Context) (names []string, err error) {
	err = b.listObjects(ctx, "", "/", func(key string) {
		if name, _, isDirectory := strings.Cut(key, "/"); isDirectory && !slices.Contains(names, name) {
			names = append(names, name)
		}
	})
	return names, err
}

// isAbsentFromListing reports whether a complete listing lacks key. Some stores deny the read of a missing key although they permit its listing.
func (b bucketStore) isAbsentFromListing(ctx context.Context, key string) bool {
	isListed := false
	err := b.listObjects(ctx, key, "", func(listed string) { isListed = isListed || listed == key })
	return err == nil && !isListed
}
