package loadgen

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

func TestBucketBoundIsWithinATenthAboveTheLatency(t *testing.T) {
	for latency := 100 * time.Microsecond; latency < time.Minute; latency += latency / 50 {
		if bound := time.Duration(findBucketBound(latency)) * time.Microsecond; bound < latency || bound > latency*11/10 {
			t.Errorf("the bound for %v is %v", latency, bound)
		}
	}
}

func TestRecoveryEndsAtTheLastSlowAppendOfTheNamedServers(t *testing.T) {
	timeline := Timeline{servers: []service.Member{{Name: "late"}, {Name: "other"}}}
	for second, current := range []sample{{latency: time.Second}, {latency: time.Second}, {latency: time.Second}, {latency: time.Millisecond}, {latency: time.Second, serverIndex: 1}} {
		current.intendedTime = clock.Instant(time.Duration(second) * time.Second)
		timeline.publicSamples.Add(current)
	}
	if recovery := timeline.MeasureRecovery(time.Second/2, time.Minute, time.Second, []string{"late"}); recovery != 1500*time.Millisecond {
		t.Errorf("the recovery took %v, expected 1.5s", recovery)
	}
}

func TestLagCoversTheSelectedReadersAndEvents(t *testing.T) {
	// Offset n is acknowledged at n seconds.
	const eventCount = 3
	getTime := func(offset event.Offset) clock.Instant { return clock.Instant(time.Duration(offset) * time.Second) }
	var record checker.Record
	for offset := range event.Offset(eventCount) {
		record.Attempts.Add(checker.Attempt{End: getTime(offset), Offset: offset, EventCount: 1, Outcome: checker.Acknowledged})
	}
	var g Generator
	addReader := func(kind readerKind, address string, lags ...time.Duration) {
		added := g.addReader(kind, []string{address})
		for index, lag := range lags {
			offset := event.Offset(index)
			added.view.Reads.Add(checker.Read{End: getTime(offset).Add(lag), From: offset, NextOffset: offset + 1})
		}
		added.nextOffset.Store(uint64(len(lags)))
	}
	addReader(readerTail, "healthy", 90, 10, 20)
	addReader(readerTail, "stalled", 10)
	addReader(readerClientTail, "stalled", 10, 70, 10)
	timeline := Timeline{readers: g.readers, frontier: record.BuildFrontier()}
	const start, end = time.Second, eventCount * time.Second
	if lag := timeline.MeasureFollowerLag(start, end, []string{"stalled"}); lag != 20 {
		t.Errorf("the healthy follower's lag is %v, expected 20ns", lag)
	}
	if lag := timeline.MeasureFollowerLag(start, end, nil); lag != infiniteLatency {
		t.Errorf("the lag with a stalled reader is %v, expected an infinite one", lag)
	}
	if lag := timeline.MeasureClientTailLag(start, end); lag != 70 {
		t.Errorf("the Go client's lag is %v, expected 70ns", lag)
	}
}
