package feedplan

import (
	"testing"
	"time"
)

func TestFetchHedgeFollowsMeasuredWaits(t *testing.T) {
	quiet, jittery := NewHedger(), NewHedger()
	for i := range 200 {
		quiet.ObserveExchange(time.Millisecond, time.Millisecond)
		jittery.ObserveExchange(time.Duration(1+i%5*10)*time.Millisecond, time.Duration(1+i%5*40)*time.Millisecond)
	}
	for _, wait := range []FetchWait{{Silence: 70 * time.Millisecond}, {Silence: 220 * time.Millisecond, HasAnswered: true}} {
		requireEqual(t, []bool{quiet.IsLate(wait), jittery.IsLate(wait)}, []bool{true, false})
		requireEqual(t, []bool{quiet.DecideHedge(wait, false, false) == 0, jittery.DecideHedge(wait, false, false) == 0}, []bool{true, false})
		requireEqual(t, quiet.DecideHedge(wait, false, true) > 0, true)
	}
}

func TestFetchHedgesHaveBudgetAndFailuresDoNot(t *testing.T) {
	hedger, wait, hedgeCount := NewHedger(), FetchWait{Silence: 500 * time.Millisecond}, 0
	for range 1000 {
		if hedger.RecordRequest(); hedger.DecideHedge(wait, false, false) == 0 {
			hedgeCount++
		}
	}
	if hedgeCount < 20 || hedgeCount > 30 {
		t.Errorf("hedgeCount is %d for 1,000 requests, expected 20 to 30", hedgeCount)
	}
	requireEqual(t, hedger.DecideHedge(wait, true, false), 0)
	requireEqual(t, hedger.DecideHedge(FetchWait{Silence: failedSilence}, false, false), 0)
}

func TestRotationIsEvenPastFailedFollowers(t *testing.T) {
	var selector SourceSelector
	selector.ObserveFailure(0, "f00")
	selector.ObserveFailure(0, "f01")
	requestCounts := map[string]int{}
	for range 100 {
		requestCounts[selector.RankSources(0, Topology{Followers: buildEndpoints("f", 4)})[0].Name]++
	}
	requireEqual(t, requestCounts, map[string]int{"f02": 50, "f03": 50})
}
