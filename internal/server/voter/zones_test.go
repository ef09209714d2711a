package voter

import (
	"strings"
	"testing"
)

func TestZoneWarnings(t *testing.T) {
	for _, test := range []struct{ voterZones, leaderZones, expected string }{
		{"a,a,b,b,c", "c a", ""},
		{",,,,", "", ""},
		{"a", "", ""},
		{"a,b,a,b,a", "", "the zone a has 3 of the 5 voters"},
		{"a,a,", "", "the zone a has 2 of the 3 voters"},
		{"a,b,c", "a d", "names the zone d"},
	} {
		warnings := listZoneWarnings(strings.Split(test.voterZones, ","), strings.Fields(test.leaderZones))
		if len(warnings) != min(len(test.expected), 1) || !strings.Contains(strings.Join(warnings, ""), test.expected) {
			t.Errorf("%+v has the warnings %q", test, warnings)
		}
	}
}
