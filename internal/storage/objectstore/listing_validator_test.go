package objectstore

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestOnlyABucketListingProvesThatNoKeyFollows(t *testing.T) {
	const firstPage = "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken><Contents><Key>a</Key></Contents></ListBucketResult>"
	for lastPage, isValid := range map[string]bool{
		`<?xml version="1.0"?><ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"></ListBucketResult>`: true,
		"<html><body>Sign in</body></html>":                 false,
		"<ListAllMyBucketsResult></ListAllMyBucketsResult>": false,
		"<Error><Code>InternalError</Code></Error>":         false,
	} {
		store := startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("continuation-token") {
				fmt.Fprint(writer, lastPage)
			} else {
				fmt.Fprint(writer, firstPage)
			}
		})
		keyCount := 0
		if err := store.ListKeys(t.Context(), "", func(string) { keyCount++ }); (err == nil) != isValid || keyCount != 1 {
			t.Errorf("with the last page %s, ListKeys returned %d keys and %v", lastPage, keyCount, err)
		}
	}
}

// Open sends no request.
func TestUnknownAmazonRegionIsRefused(t *testing.T) {
	credentialsFile := writeCredentials(t, "[default]\naws_access_key_id=id\naws_secret_access_key=secret")
	for query, isKnown := range map[string]bool{
		"endpoint=https://s3.eu-west-1.amazonaws.com": true, "endpoint=https://s3.amazonaws.com": true, "endpoint=http://127.0.0.1:1&region=xx-east-9": true,
		"endpoint=https://s3.xx-east-9.amazonaws.com": false, "endpoint=https://s3.dualstack.eu-west-1.amazonaws.com&region=eu-west1": false,
	} {
		_, err := Open(Config{Location: "s3://bucket?" + query, CredentialsFile: credentialsFile})
		if (err == nil) != isKnown || err != nil && !strings.Contains(err.Error(), "does not know") {
			t.Errorf("with %s, Open returned %v", query, err)
		}
	}
}
