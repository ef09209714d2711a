package feedplan

import (
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

func TestBackoffsOfDepartedSourcesAreRemoved(t *testing.T) {
	var selector SourceSelector
	for second := range 1000 {
		selector.ObserveFailure(clock.Instant(time.Duration(second)*time.Second), strconv.Itoa(second))
	}
	if count, maxCount := len(selector.backoffs), 2*int(backoffRetention.Seconds()); count > maxCount {
		t.Errorf("%d backoffs remain, expected at most %d", count, maxCount)
	}
}
