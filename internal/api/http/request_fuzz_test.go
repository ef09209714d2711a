package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func FuzzParseCursorWrite(f *testing.F) {
	f.Add(`{"next_offset": 7}`, "3", false)
	f.Add(`{"name": "billing", "next_offset": 7, "version": 2}`, "", false)
	f.Add("", "", true)
	f.Fuzz(func(t *testing.T, body, version string, isDeletion bool) {
		method, query := http.MethodPut, url.Values{}
		if isDeletion {
			method = http.MethodDelete
		}
		if version != "" {
			query.Set("if_version", version)
		}
		write, err := parseCursorWrite(httptest.NewRequest(method, cursorPathPrefix+"billing", strings.NewReader(body)), query)
		if err != nil && !errors.Is(err, problem.InvalidRequest) || err == nil && version != "" && write.ExpectedVersion == nil {
			t.Fatalf("parsed %+v with error %v, expected invalid_request or a write with its condition", write, err)
		}
	})
}

func FuzzParseTailRequest(f *testing.F) {
	for _, lastEventID := range []string{"", "7", "9223372036854775807", "18446744073709551615"} {
		f.Add(lastEventID, "from=3")
	}
	f.Fuzz(func(t *testing.T, lastEventID, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery) // The valid part is input too.
		read, err := parseTailRequest(http.Header{"Last-Event-Id": {lastEventID}}, query)
		if lastOffset, _ := strconv.ParseUint(lastEventID, 10, 64); err == nil && lastEventID != "" && uint64(read.From) <= lastOffset {
			t.Fatalf("the tail resumes at offset %d after Last-Event-ID %s", read.From, lastEventID)
		}
	})
}
