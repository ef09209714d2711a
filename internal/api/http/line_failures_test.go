package httpapi

import (
	"slices"
	"strings"
	"testing"
)

func TestStatedIDsExcludeNestedFieldsUnlessTheNestingIsAmbiguous(t *testing.T) {
	const nestedEvent = `{"data_json":{"request_id":"nested","text":"\"}]"}},`
	manyEvents := strings.Repeat(nestedEvent, 2*maxStatedIDs)
	for line, expected := range map[string][]string{
		`{"request_id":"own","events":[` + nestedEvent + `]}`: {"own"},
		`{"events":[` + manyEvents + `],"request_id":"own"}`:  {"own"},
		`{"events":[` + nestedEvent + `]}`:                    nil,
		`{"events":[` + manyEvents + `"request_id":"own"}`:    {"nested", "own"},
		`{"events":[]}],"a":[{"request_id":"own"}`:            {"own"},
		`{"events":["],"request_id":"own"}`:                   {"own"},
	} {
		if actual := slices.Compact(findStatedIDs([]byte(line))); !slices.Equal(actual, expected) {
			t.Errorf("%.80s states %q, expected %q", line, actual, expected)
		}
	}
}
