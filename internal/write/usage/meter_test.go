package usage

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// buildBlock has 50 appends of the writer "busy" with an event in each of two topics, and one of each of 50 other writers.
func buildBlock(t testing.TB) []sequencer.Request {
	requests := make([]sequencer.Request, 100)
	for i := range requests {
		writer, events := "busy", []event.Event{{Topic: "scans", Data: make([]byte, 250)}, {Topic: "returns", Data: make([]byte, 250)}}
		if i%2 == 1 {
			writer, events = fmt.Sprint("depot-", i), []event.Event{{Topic: fmt.Sprint("topic-", i), Data: make([]byte, 100)}}
		}
		var err error
		if requests[i].Append, err = event.NewAppend("id", "", events...); err != nil {
			t.Fatal(err)
		}
		requests[i].Append.Writer = writer
	}
	return requests
}

func TestBusiestNamesAreEstimatedBoundedAndForgotten(t *testing.T) {
	for _, blocksPerSecond := range []int{10, 2000} {
		var meter Meter
		now, requests := clock.Instant(time.Hour), buildBlock(t)
		for range 12 * blocksPerSecond {
			meter.ObserveRequests(now, requests)
			now = now.Add(time.Second / time.Duration(blocksPerSecond))
		}
		// The standard deviation of both estimates is under 2%.
		usage, expectedRate := meter.ReportUsage(now), float64(100*blocksPerSecond)
		if first := usage.Tokens[0]; first.Name != "busy" || math.Abs(first.EventsPerSecond/expectedRate-1) > 0.2 || len(usage.Tokens) != 2*reportedCount {
			t.Errorf("the tokens are %+v, expected 20, and first busy with %.0f events a second", usage.Tokens, expectedRate)
		}
		if second := usage.Topics[1]; second.Name != "scans" || math.Abs(second.EventsPerSecond/expectedRate-0.5) > 0.1 || len(usage.Topics) != 2*reportedCount {
			t.Errorf("the topics are %+v, expected 20, and second scans with %.0f events a second", usage.Topics, expectedRate/2)
		}
		if usage := meter.ReportUsage(now.Add(2 * periodDuration)); len(usage.Tokens)+len(usage.Topics) > 0 {
			t.Errorf("an idle leader reports %+v", usage)
		}
	}
}

func TestTopicsGetTheirOwnBytesAndRatesCoverOnlyTheTerm(t *testing.T) {
	expectedSizes := map[string]float64{"photos": 100_000, "": 10_000, "scans": 1000}
	var events []event.Event
	for topic, size := range expectedSizes {
		events = append(events, event.Event{Topic: topic, Data: make([]byte, int(size))})
	}
	request, err := event.NewAppend("id", "", events...)
	if err != nil {
		t.Fatal(err)
	}
	var meter Meter
	electedAt := clock.Instant(time.Hour)
	meter.ReportUsage(electedAt.Add(-time.Second))
	meter.Restart(electedAt)
	for seconds := range 12 {
		now := electedAt.Add(time.Duration(seconds) * time.Second)
		meter.ObserveRequests(now, []sequencer.Request{{Append: request}})
		usage := meter.ReportUsage(now.Add(time.Second))
		if len(usage.Topics) != len(expectedSizes) || len(usage.Tokens) > 0 {
			t.Fatalf("the usage is %+v, expected the topics %v and no token", usage, expectedSizes)
		}
		for _, rate := range usage.Topics {
			if expected := expectedSizes[rate.Name]; rate.EventsPerSecond != 1 || math.Abs(rate.BytesPerSecond/expected-1) > 0.05 {
				t.Errorf("after %d s the rate is %+v, expected 1 event and %.0f bytes a second", seconds+1, rate, expected)
			}
		}
	}
}

// BenchmarkObserveRequests has 700,000 appends a second.
func BenchmarkObserveRequests(b *testing.B) {
	var meter Meter
	now, requests := clock.Instant(time.Hour), buildBlock(b)
	for b.Loop() {
		meter.ObserveRequests(now, requests)
		now = now.Add(time.Second / 7000)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(requests)), "ns/append")
}
