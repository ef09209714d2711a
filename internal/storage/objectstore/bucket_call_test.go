package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func listCalls(t *testing.T, store Store) map[string]func() error {
	return map[string]func() error{
		"put":         func() error { return store.PutObject(t.Context(), "key", NewTextContents("text")) },
		"get":         func() error { _, err := readTestRange(t, store); return err },
		"list":        func() error { return store.ListKeys(t.Context(), "", func(string) {}) },
		"directories": func() error { _, err := store.ListDirectories(t.Context()); return err },
		"delete":      func() error { return store.DeleteObject(t.Context(), "key") },
	}
}

func serveSuccess(writer http.ResponseWriter, request *http.Request) {
	switch {
	case request.Method == http.MethodDelete:
		writer.WriteHeader(http.StatusNoContent)
	case request.URL.Query().Has("list-type"):
		fmt.Fprint(writer, "<ListBucketResult><Contents><Key>z</Key></Contents><CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes></ListBucketResult>")
	case request.Method == http.MethodGet:
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader("hello"))
	}
}

func TestEveryCallIsRetriedWhileTheStoreThrottles(t *testing.T) {
	var failureCount atomic.Int32
	store := startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if failureCount.Add(-1) >= 0 {
			newErrorHandler(http.StatusServiceUnavailable, "SlowDown")(writer, request)
		} else {
			serveSuccess(writer, request)
		}
	}).(bucketStore)
	for _, retriesThrottling := range []bool{false, true} {
		store.retriesThrottling = retriesThrottling
		for name, run := range listCalls(t, store) {
			failureCount.Store(2)
			if err := run(); (err == nil) != retriesThrottling || failureCount.Load() > 0 {
				t.Errorf("%s with retriesThrottling %t returned %v, and left %d failures", name, retriesThrottling, err, failureCount.Load())
			}
		}
	}
	if names, err := store.ListDirectories(t.Context()); err != nil || !slices.Equal(names, []string{"a"}) {
		t.Errorf("ListDirectories returned %q and %v", names, err)
	}
}

func TestEveryCallEndsWhenTheStoreStalls(t *testing.T) {
	store := startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Header.Get("Range") != "" {
			writer.Header().Set("Content-Range", "bytes 1-3/5")
			writer.Header().Set("Content-Length", "3")
			writer.WriteHeader(http.StatusPartialContent)
			writer.(http.Flusher).Flush()
		}
		<-request.Context().Done()
	}).(bucketStore)
	store.stallTimeout = 50 * time.Millisecond
	for name, run := range listCalls(t, store) {
		if err := run(); err == nil || !strings.Contains(err.Error(), "no progress") || IsUnreadable(err) {
			t.Errorf("%s returned %v", name, err)
		}
	}
}

// recordUpload returns the header of an upload to the mock, which also serves the keys of a role. getLocation takes the mock's URL.
func recordUpload(t *testing.T, getLocation func(mockURL string) string) (header http.Header) {
	const expiration = "2999-01-01T00:00:00Z"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasSuffix(request.URL.Path, "/key"):
			header = request.Header
		case request.Method == http.MethodPost:
			fmt.Fprintf(writer, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult>`+
				`<Credentials><AccessKeyId>%s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><Expiration>%s</Expiration></Credentials>`+
				`</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, request.FormValue("WebIdentityToken"), expiration)
		case strings.HasSuffix(request.URL.Path, "/voter"):
			fmt.Fprintf(writer, `{"Code": "Success", "AccessKeyId": "instance", "SecretAccessKey": "s", "Expiration": %q}`, expiration)
		default:
			fmt.Fprint(writer, "voter")
		}
	}))
	defer server.Close()
	store, err := Open(Config{Location: getLocation(server.URL)})
	RequireNoError(t, err)
	RequireNoError(t, store.PutObject(t.Context(), "key", NewTextContents("hello")))
	return header
}

func TestUploadHasTheHeadersThatItsLocationSelects(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for location, expected := range map[string]map[string]string{
		"s3://bucket?encryption=AES256&":                {"X-Amz-Server-Side-Encryption": "AES256"},
		"s3://bucket?encryption=aws:kms&kms_key_id=k1&": {"X-Amz-Server-Side-Encryption": "aws:kms", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": "k1"},
		"s3://logs--usw2-az1--x-s3?":                    {"Content-Md5": "", "X-Amz-Checksum-Crc32c": "mnG7TA==", "X-Amz-Server-Side-Encryption": ""},
	} {
		header := recordUpload(t, func(mockURL string) string { return location + "endpoint=" + mockURL })
		for name, value := range expected {
			if header.Get(name) != value {
				t.Errorf("%s sent %s: %q, expected %q", location, name, header.Get(name), value)
			}
		}
	}
}

// credentials_endpoint and the empty variables keep every request on the mock.
func TestRoleSuppliesTheKeys(t *testing.T) {
	t.Setenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", "")
	for expectedID, tokenFile := range map[string]string{"instance": "", "pod": writeCredentials(t, "pod")} {
		t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile)
		header := recordUpload(t, func(mockURL string) string {
			return "s3://bucket?credentials=role&credentials_endpoint=" + mockURL + "&endpoint=" + mockURL
		})
		if actual := header.Get("Authorization"); !strings.Contains(actual, "Credential="+expectedID+"/") {
			t.Errorf("the upload has the authorization %q, expected the key %s", actual, expectedID)
		}
	}
}
