package feedplan

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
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

func TestUnreachableSourcesFollowTheLeaderUntilTheirBackoffEnds(t *testing.T) {
	var selector SourceSelector
	topology := Topology{Voters: buildEndpoints("v", 4), Leader: "v00"}
	findLeaderRank := func(now clock.Instant) int {
		return slices.IndexFunc(selector.RankSources(now, topology), func(source Source) bool { return source.IsLeader })
	}
	selector.ObserveFailure(0, "v01")
	selector.ObserveUnreachable(0, "v02")
	selector.ObserveUnreachable(0, "v03")
	requireEqual(t, findLeaderRank(0), 1)

	now := clock.Instant(failedSourceBackoff.Min)
	requireEqual(t, findLeaderRank(now), 3)
	requireEqual(t, []bool{selector.IsSilenceExpected(now, "v02", "v03"), selector.IsSilenceExpected(now, "v02", "v01")}, []bool{true, false})
	selector.ObserveFailure(now, "v02")
	selector.ObserveUnreachable(now, "v03")
	requireEqual(t, findLeaderRank(now), 2)
}

func TestCatchUpFillsLinkDespiteSlowSource(t *testing.T) {
	for _, model := range []catchUpModel{
		{meanJitter: time.Millisecond},
		{meanJitter: time.Millisecond, isCommitSlow: true},
		{meanJitter: 6 * time.Millisecond},
	} {
		model.pathRates, model.stallDuration = []float64{33, 87, 87}, 200*time.Millisecond
		model.feedCopyCounts, model.roundTrip = []int{0, 0, 0}, 2500*time.Microsecond
		if share, _ := model.runFor(modelStallPeriod); share < 0.7 {
			t.Errorf("with meanJitter %s and isCommitSlow %t, the share of the spare link is %.2f, expected at least 0.7", model.meanJitter, model.isCommitSlow, share)
		}
	}
}

func TestCatchUpFillsLinkDespiteSourceSaturatedByFeed(t *testing.T) {
	for _, model := range []catchUpModel{
		{roundTrip: 200 * time.Microsecond, isCommitSlow: true},
		{roundTrip: 2500 * time.Microsecond},
		{roundTrip: 2500 * time.Microsecond, isCommitSlow: true},
	} {
		model.pathRates, model.feedCopyCounts, model.meanJitter = []float64{45, 100, 100}, []int{4, 2, 2}, time.Millisecond
		if share, p99Ratio := model.runFor(10 * time.Second); share < 0.7 || p99Ratio > 1.5 {
			t.Errorf("with roundTrip %s and isCommitSlow %t, the share of the spare link is %.2f and the p99 ratio %.2f, expected at least 0.7 and at most 1.5",
				model.roundTrip, model.isCommitSlow, share, p99Ratio)
		}
	}
}

func TestSlowSourceGetsOneRequestAtATime(t *testing.T) {
	var selector SourceSelector
	selector.EndRequest(atMillisecond(100), selector.BeginRequest(0, "v00"), true)
	selector.EndRequest(atMillisecond(4), selector.BeginRequest(0, "v01"), true)
	now, requestCounts := atMillisecond(100), map[string]int{}
	selector.EndRequest(now.Add(time.Microsecond), selector.BeginRequest(now, "v02"), false)
	for range 12 {
		name := selector.RankSources(now, Topology{Voters: buildEndpoints("v", 3)})[0].Name
		selector.BeginRequest(now, name)
		requestCounts[name]++
	}
	requireEqual(t, requestCounts["v00"], 1)
	requireEqual(t, requestCounts["v02"], 1)
}

func TestLoadsOfDepartedSourcesAreRemoved(t *testing.T) {
	var selector SourceSelector
	selector.BeginRequest(0, "busy")
	selector.EndRequest(0, selector.BeginRequest(0, "departed"), true)
	selector.BeginRequest(clock.Instant(2*loadRetention), "new")
	requireEqual(t, len(selector.loads), 2)
	requireEqual(t, selector.loads["busy"].openCount, 1)
}
