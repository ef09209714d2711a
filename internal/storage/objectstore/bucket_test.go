package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func startMockBucket(t *testing.T, handler http.HandlerFunc) Store {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	store, err := Open(Config{
		Location:        "s3://bucket?endpoint=" + server.URL,
		CredentialsFile: writeCredentials(t, "[default]\naws_access_key_id=id\naws_secret_access_key=secret"),
	})
	RequireNoError(t, err)
	return store
}

func newErrorHandler(statusCode int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		writer.WriteHeader(statusCode)
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	}
}

func readTestRange(t *testing.T, store Store) (string, error) {
	body, err := store.OpenRange(t.Context(), "key", 1, 3)
	if err != nil {
		return "", err
	}
	defer body.Close()
	contents, err := io.ReadAll(body)
	return string(contents), err
}

func TestBucketDistinguishesMissingObjectsFromOutages(t *testing.T) {
	for expected, test := range map[string]struct {
		handler   http.HandlerFunc
		isMissing bool
	}{
		"missing":               {newErrorHandler(http.StatusNotFound, "NoSuchKey"), true},
		"truncated":             {newErrorHandler(http.StatusRequestedRangeNotSatisfiable, "InvalidRange"), true},
		"storage class":         {handler: newErrorHandler(http.StatusForbidden, "InvalidObjectState")},
		"bucket does not exist": {handler: newErrorHandler(http.StatusNotFound, "NoSuchBucket")},
		"s3:ListBucket":         {handler: newErrorHandler(http.StatusForbidden, "AccessDenied")},
		`region "eu-west-1"`:    {handler: newErrorHandler(http.StatusMovedPermanently, "PermanentRedirect")},
		"Range header":          {handler: func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "hello") }},
		"connection closed": {handler: func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Range", "bytes 1-3/5")
			writer.Header().Set("Content-Length", "3")
			writer.WriteHeader(http.StatusPartialContent)
			fmt.Fprint(writer, "e")
		}},
	} {
		_, err := readTestRange(t, startMockBucket(t, test.handler))
		if err == nil || !strings.Contains(err.Error(), expected) || errors.Is(err, ErrMissing) != test.isMissing {
			t.Errorf("the read returned %v, expected %q and isMissing %t", err, expected, test.isMissing)
		}
	}
}

func TestBucketReportsServerErrorsAndCutRepliesAsUnreadable(t *testing.T) {
	for name, test := range map[string]struct {
		handler      http.HandlerFunc
		isUnreadable bool
	}{
		"internal error": {newErrorHandler(http.StatusInternalServerError, "InternalError"), true},
		"no reply":       {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true},
		"cut reply": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Range", "bytes 1-3/5")
			writer.Header().Set("Content-Length", "3")
			writer.WriteHeader(http.StatusPartialContent)
		}, true},
		"throttled": {handler: newErrorHandler(http.StatusServiceUnavailable, "SlowDown")},
		"forbidden": {handler: newErrorHandler(http.StatusForbidden, "AccessDenied")},
	} {
		if _, err := readTestRange(t, startMockBucket(t, test.handler)); err == nil || IsUnreadable(err) != test.isUnreadable {
			t.Errorf("%s: the read returned %v, expected isUnreadable %t", name, err, test.isUnreadable)
		}
	}
}

func TestThrottledReadIsRetried(t *testing.T) {
	var requestCount atomic.Int32
	store := startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			newErrorHandler(http.StatusServiceUnavailable, "SlowDown")(writer, request)
			return
		}
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader("hello"))
	})
	if contents, err := readTestRange(t, store); err != nil || contents != "ell" {
		t.Errorf("the read returned %q and %v", contents, err)
	}
}

func TestUploadHasTheDigestThatObjectLockRequires(t *testing.T) {
	store := startMockBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		digest, isSigned := request.Header.Get("Content-MD5"), strings.Contains(request.Header.Get("Authorization"), "content-md5")
		if err != nil || string(body) != "hello" || digest != "XUFAKrxLKna5cZ2REBfFkg==" || !isSigned {
			t.Errorf("received %q with error %v, Content-MD5 %q and isSigned %t", body, err, digest, isSigned)
		}
	})
	RequireNoError(t, store.PutObject(t.Context(), "key", Contents{Parts: [][]byte{[]byte("he"), []byte("llo")}}))
}

func TestRegionDefaultsToThatOfTheEndpoint(t *testing.T) {
	for _, test := range []struct{ configured, host, expected string }{
		{"", "s3.eu-west-1.amazonaws.com", "eu-west-1"}, {"", "127.0.0.1:9000", defaultRegion}, {"auto", "127.0.0.1:9000", "auto"},
	} {
		if actual := selectRegion(test.configured, &url.URL{Host: test.host}); actual != test.expected {
			t.Errorf("%+v: selected %q", test, actual)
		}
	}
}
