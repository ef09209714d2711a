package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	locationSyntax = "a directory, or 's3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION'"
	defaultRegion  = "us-east-1"
)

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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	region := selectRegion(query.Get("region"), endpoint)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.New(keys), Secure: endpoint.Scheme == "https", Region: region, MaxRetries: maxAttempts, Transport: listingValidator{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the endpoint in --archive: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	if err := checkAmazonRegion(client, endpoint, region); err != nil {
		return nil, err
	}
	return bucketStore{client: client, bucket: location.Host, prefix: formatPrefix(location.Path), retriesThrottling: config.RetriesThrottling}, nil
}

// checkAmazonRegion fails if the library does not know region, and would send its requests to defaultRegion.
func checkAmazonRegion(client *minio.Core, endpoint *url.URL, region string) error {
	if !s3utils.IsAmazonEndpoint(*endpoint) || region == defaultRegion {
		return nil
	}
	// With a region and the name of a general-purpose bucket, signing a URL sends no request.
	signed, err := client.PresignedHeadObject(context.Background(), "bucket", "key", time.Second, nil)
	if err == nil && strings.HasSuffix(signed.Hostname(), "."+defaultRegion+".amazonaws.com") {
		err = fmt.Errorf("--archive has the Amazon region %.30q, which this release does not know; correct it, or use a bucket in another region", region)
	}
	return err
}

// selectRegion prefers the endpoint's region to the default, because the library replaces an
// Amazon endpoint with the one of the selected region.
func selectRegion(configured string, endpoint *url.URL) string {
	return cmp.Or(configured, s3utils.GetRegionFromURL(*endpoint), defaultRegion)
}
