package sequencer

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestOnlyResultsOfTheQueueMeasureItsDelay(t *testing.T) {
	for err, expected := range map[error]bool{
		nil: false, errExpiredUnordered: false, errMayStillCommit: false,
		errExpiredWhileHeld: true, errChainIncomplete: true, errHeldBytesExceeded: true,
	} {
		if actual := MayFollowHold(event.Receipt{}, err); actual != expected {
			t.Errorf("MayFollowHold is %t for %v, expected %t", actual, err, expected)
		}
	}
	if !MayFollowHold(event.Receipt{Duplicate: true}, nil) {
		t.Error("MayFollowHold is false for a duplicate")
	}
}
