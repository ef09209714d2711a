package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	locationSyntax = "a directory, or 's3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION'"
	defaultRegion  = "us-east-1"
)

var locationParameters = []string{"endpoint", "region", "encryption", "kms_key_id", "credentials", "credentials_endpoint"}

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
		if !slices.Contains(locationParameters, name) {
			return nil, fmt.Errorf("--archive has the unknown parameter %.20q; use %s", name, strings.Join(locationParameters, ", "))
		}
	}
	endpoint, endpointError := url.Parse(query.Get("endpoint"))
	if err != nil || endpointError != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("--archive needs an endpoint of the form https://HOST[:PORT]; use " + locationSyntax)
	}
	region := selectRegion(query.Get("region"), endpoint)
	keys, err := selectKeyProvider(query, config.CredentialsFile, region)
	if err != nil {
		return nil, err
	}
	encryption, err := selectEncryption(query)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	sharedKeys := credentials.New(keys)
	newClient := func(transport http.RoundTripper) (*minio.Core, error) {
		// callPolicy makes the retries.
		client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: sharedKeys, Secure: endpoint.Scheme == "https", Region: region, MaxRetries: 1, Transport: transport})
		if err != nil {
			return nil, fmt.Errorf("the endpoint in --archive: %w", err)
		}
		client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
		return client, nil
	}
	client, err := newClient(transport)
	if err != nil {
		return nil, err
	}
	if err := checkAmazonRegion(endpoint, region); err != nil {
		return nil, err
	}
	policy := callPolicy{stallTimeout: stallTimeout, retriesThrottling: config.RetriesThrottling}
	if config.RetriesThrottling {
		policy.stallTimeout = commandStallTimeout
	}
	return bucketStore{
		client: client, bucket: location.Host, prefix: formatPrefix(location.Path), encryption: encryption, callPolicy: policy,
		newListingClient: func(getContext func() context.Context) (*minio.Core, error) {
			return newClient(contextTransport{listingValidator{transport}, getContext})
		},
	}, nil
}

// selectEncryption returns nil if uploads are to get the bucket's default.
func selectEncryption(query url.Values) (encrypt.ServerSide, error) {
	switch method, keyID := query.Get("encryption"), query.Get("kms_key_id"); {
	case method == "aws:kms":
		return encrypt.NewSSEKMS(keyID, nil)
	case method == "AES256" && keyID == "":
		return encrypt.NewSSE(), nil
	case method == "" && keyID == "":
		return nil, nil
	}
	return nil, errors.New("--archive has an invalid encryption; use encryption=AES256, or encryption=aws:kms with an optional kms_key_id")
}

// checkAmazonRegion fails if the library does not know region, and would send its requests to defaultRegion.
func checkAmazonRegion(endpoint *url.URL, region string) error {
	if !s3utils.IsAmazonEndpoint(*endpoint) || region == defaultRegion {
		return nil
	}
	// With fixed keys, a region and the name of a general-purpose bucket, signing a URL sends no request.
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Secure: true, Region: region})
	if err != nil {
		return err
	}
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
