package chain

import "testing"

func TestOnlyASettledPredecessorCountsAsCommitted(t *testing.T) {
	for position, expected := range map[Position]bool{
		{}:           false,
		{ChainID: 1}: false,
		{ChainID: 1, Sequence: 2, SettledCount: 1}: false,
		{ChainID: 1, Sequence: 2, SettledCount: 2}: true,
	} {
		if actual := position.FollowsCommitted(); actual != expected {
			t.Errorf("FollowsCommitted at %+v is %t, expected %t", position, actual, expected)
		}
	}
}
