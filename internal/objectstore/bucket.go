package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	locationSyntax = "a directory, or 's3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION'"
	defaultRegion  = "us-east-1"
	// maxAttempts covers one throttled reply. Callers retry after longer outages.
	maxAttempts = 2
)

// bucketStore keeps objects below a prefix of an S3-compatible bucket.
type bucketStore struct {
	client *minio.Core
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

// openBucket never quotes the location in an error, because it may hold a misplaced secret.
func openBucket(config Config) (Store, error) {
	location, err := url.Parse(config.Location)
	switch {
	case strings.Contains(config.Location, "@"):
		return nil, errors.New("--archive has credentials, which a process listing would show; remove them, and use --archive-credentials FILE")
	case err != nil || location.Scheme != "s3":
		return nil, errors.New("--archive is not valid; use " + locationSyntax)
	}
	if err := s3utils.CheckValidBucketName(location.Host); err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	query, err := url.ParseQuery(location.RawQuery)
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("--archive has the unknown parameter %.20q; use endpoint and region", name)
		}
	}
	endpoint, endpointError := url.Parse(query.Get("endpoint"))
	if err != nil || endpointError != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("--archive needs an endpoint of the form https://HOST[:PORT]; use " + locationSyntax)
	}
	keys := keyProvider{path: config.CredentialsFile}
	if _, err := keys.Retrieve(); err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.New(keys), Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), defaultRegion), MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, fmt.Errorf("the endpoint in --archive: %w", err)
	}
	return bucketStore{client: client, bucket: location.Host, prefix: formatPrefix(location.Path)}, nil
}

func formatPrefix(directory string) string {
	return strings.TrimPrefix(strings.Trim(directory, "/")+"/", "/")
}

func (b bucketStore) String() string { return "s3://" + b.bucket + "/" + b.prefix }

func (b bucketStore) PutObject(ctx context.Context, key string, contents io.Reader, size int64) error {
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+key, contents, size, minio.PutObjectOptions{DisableMultipart: true})
	return err
}

func (b bucketStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey || response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, ErrMissing
	}
	return body, err
}

func (b bucketStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + formatPrefix(directory), Recursive: true}) {
		if object.Err != nil {
			return object.Err
		}
		visit(strings.TrimPrefix(object.Key, b.prefix))
	}
	return ctx.Err() // The iterator ends silently when ctx does, and a partial list must not pass for the whole.
}
