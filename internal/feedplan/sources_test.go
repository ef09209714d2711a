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

func TestCatchUpFillsLinkDespiteSlowSource(t *testing.T) {
	for _, model := range []catchUpModel{
		{meanJitter: time.Millisecond},
		{meanJitter: time.Millisecond, isCommitSlow: true},
		{meanJitter: 6 * time.Millisecond},
	} {
		model.pathRates, model.stallDuration = []float64{33, 87, 87}, 200*time.Millisecond
		if share := model.runFor(modelStallPeriod); share < 0.7 {
			t.Errorf("with meanJitter %s and isCommitSlow %t, the share of the spare link is %.2f, expected at least 0.7", model.meanJitter, model.isCommitSlow, share)
		}
	}
}
