package service

import "testing"

func TestVotersContradictOnlyAfterMostMovedAtOnce(t *testing.T) {
	newSet := func(a, b, c string) VoterSet {
		return VoterSet{{Name: "a", Address: a}, {Name: "b", Address: b}, {Name: "c", Address: c}}
	}
	original, moved := newSet("old", "old", "old"), newSet("new", "new", "old")
	for name, test := range map[string]struct {
		other    VoterSet
		expected bool
	}{
		"empty":         {nil, false},
		"one at a time": {original.AddStatement(newSet("new", "old", "old")).AddStatement(moved), false},
		"at once":       {original.AddStatement(moved), true},
	} {
		if actual := original.Contradicts(test.other); actual != test.expected {
			t.Errorf("%s: Contradicts is %t, expected %t", name, actual, test.expected)
		}
	}
}
