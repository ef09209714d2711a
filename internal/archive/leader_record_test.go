package archive

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// loss-3033, hang-3507 and loss-3508. The record states an interval of a minute, whatever the reader's own is.
func TestRecordOfAnotherLeaderBlocksDeletionsUntilItMissesTwoUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch leaderWatch
		const stopSecond = 300
		for second := range stopSecond + 125 {
			var expected error
			if second < 120 {
				expected = errLeaderIsUndecided
			} else if second <= stopSecond+123 {
				expected = errOtherLeaderRuns
			}
			if err := watch.checkRecord("key", fmt.Sprintln(60_000, min(second, stopSecond)/60), time.Now()); !errors.Is(err, expected) {
				t.Fatalf("after %d s the result is %v, expected %v", second, err, expected)
			}
			time.Sleep(time.Second)
		}
	})
}
