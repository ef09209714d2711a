package objectstore

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// wrong-3038 and hang-3044. The keys descend, one page is empty, and the first request for each page fails.
func TestListingRepeatsAFailedPageWithItsToken(t *testing.T) {
	const truncated = "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
	pages := map[string]string{
		"":  fmt.Sprintf(truncated, "x") + "<Contents><Key>c</Key></Contents>",
		"x": fmt.Sprintf(truncated, "y"),
		"y": "<Contents><Key>b</Key></Contents><Contents><Key>a</Key></Contents>",
	}
	var requestCount atomic.Int64
	store := startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("start-after") || requestCount.Add(1)%2 == 1 {
			newErrorHandler(http.StatusInternalServerError, "InternalError")(writer, request)
		} else {
			fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", pages[query.Get("continuation-token")])
		}
	})
	var keys []string
	RequireNoError(t, store.ListKeys(t.Context(), "", func(key string) { keys = append(keys, key) }))
	if expected := []string{"c", "b", "a"}; !slices.Equal(keys, expected) {
		t.Errorf("the keys are %q, expected %q", keys, expected)
	}
}

// hang-3045
func TestDeniedKeyIsMissingOnlyIfTheListingLacksIt(t *testing.T) {
	for listedKey, isMissing := range map[string]bool{"key": false, "key-2": true} {
		_, err := readTestRange(t, startMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("list-type") {
				fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", listedKey)
			} else {
				newErrorHandler(http.StatusForbidden, "AccessDenied")(writer, request)
			}
		}))
		if errors.Is(err, ErrNotFound) != isMissing || IsAccessDenied(err) == isMissing {
			t.Errorf("with %q in the listing, the read returned %v, expected isMissing %t", listedKey, err, isMissing)
		}
	}
}
