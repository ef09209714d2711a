package voter

import (
	"strings"
	"testing"
)

func TestFormerAddressesAreRemovedOnceMostVotersReturn(t *testing.T) {
	state := relocation{formerAddresses: strings.Fields("a1 a2 a3 a4 a5 b1 b2 b3 b4 b5")}
	for _, step := range []struct{ current, expected string }{
		{"a1 a2 c3", "a1 a2 a3 a4 a5 b1 b2 b3 b4 b5"},
		{"a1 a2 a3", "a4 a5 b1 b2 b3 b4 b5"},
		{"a1 a2 a3 a4", "a5 b1 b2 b3 b4 b5"},
	} {
		state.removeReusedAddresses(strings.Fields(step.current), 5)
		if result := strings.Join(state.formerAddresses, " "); result != step.expected {
			t.Errorf("with voters at %s, formerAddresses is %s, expected %s", step.current, result, step.expected)
		}
	}
}
