package chain

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestOnlyASettledPredecessorIsOmitted(t *testing.T) {
	for position, expectedAfter := range map[Position]string{
		{}:           "previous",
		{ChainID: 1}: "previous",
		{ChainID: 1, Sequence: 2, SettledCount: 1}: "previous",
		{ChainID: 1, Sequence: 2, SettledCount: 2}: "",
	} {
		request := event.Append{After: "previous"}
		if OmitSettledPredecessor(&request, position); request.After != expectedAfter {
			t.Errorf("at %+v, after is %q, expected %q", position, request.After, expectedAfter)
		}
	}
}
