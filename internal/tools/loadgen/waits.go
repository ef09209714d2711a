package loadgen

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Waits summarizes the latencies of some appends.
type Waits struct {
	// Worst is infinite if an append failed, and 0 if there was none.
	Worst       Milliseconds `json:"worst_wait_ms"`
	AppendCount int          `json:"append_count"`
	// SlowCount includes FailedCount.
	SlowCount   int `json:"slow_append_count"`
	FailedCount int `json:"failed_count"`
}

func (w *Waits) addLatency(latency time.Duration) {
	w.Worst = max(w.Worst, ToMilliseconds(latency))
	if w.AppendCount++; latency > SlowAppendLatency {
		w.SlowCount++
	}
	if latency == infiniteLatency {
		w.FailedCount++
	}
}

// iterateClientSamples yields the appends of public clients whose intended send time is in [start, end).
func (t *Timeline) iterateClientSamples(start, end time.Duration) iter.Seq2[time.Duration, *sample] {
	return func(yield func(time.Duration, *sample) bool) {
		for current := range t.publicSamples.All() {
			if elapsed := current.intendedTime.Sub(t.startTime); elapsed >= start && elapsed < end && !yield(elapsed, current) {
				return
			}
		}
	}
}

// MeasureWaits covers the appends of public clients whose intended send time is in [start, end).
func (t *Timeline) MeasureWaits(start, end time.Duration) (waits Waits) {
	for _, current := range t.iterateClientSamples(start, end) {
		waits.addLatency(current.latency)
	}
	return waits
}

// MeasureRecovery returns the time from start to the last append in [start, end) that waited for
// minLatency or more, among those of the public clients whose first server is in names.
func (t *Timeline) MeasureRecovery(start, end, minLatency time.Duration, names []string) (recovery time.Duration) {
	isIncluded := t.matchServers(names)
	for elapsed, current := range t.iterateClientSamples(start, end) {
		if isIncluded[current.serverIndex] && current.latency >= minLatency {
			recovery = max(recovery, elapsed-start)
		}
	}
	return recovery
}

// WaitInterval covers the appends whose intended send time is in one interval of the wall clock.
// Intervals of several generators with the same StartUnixMilliseconds can be merged.
type WaitInterval struct {
	StartUnixMilliseconds int64 `json:"start_unix_ms"`
	Waits
	// Histogram counts the acknowledged appends by an upper bound of their latency in microseconds.
	// All generators use the same bounds.
	Histogram map[int64]int `json:"histogram_us"`
}

// ListWaitIntervals divides the load at the multiples of length since the Unix epoch. It omits
// intervals without an append. length must be a positive multiple of a millisecond.
func (t *Timeline) ListWaitIntervals(length time.Duration) []WaitInterval {
	startUnixTime := time.Duration(time.Now().UnixNano()) - clock.Now().Sub(t.startTime)
	phase := startUnixTime % length
	intervals := make([]WaitInterval, (phase+t.Duration)/length+1)
	for i := range intervals {
		intervals[i] = WaitInterval{StartUnixMilliseconds: (startUnixTime - phase + time.Duration(i)*length).Milliseconds(), Histogram: map[int64]int{}}
	}
	for current := range t.samples.All() {
		interval := &intervals[min(int((phase+current.intendedTime.Sub(t.startTime))/length), len(intervals)-1)]
		if interval.addLatency(current.latency); current.isAcknowledged() {
			interval.Histogram[findBucketBound(current.latency)]++
		}
	}
	return slices.DeleteFunc(intervals, func(interval WaitInterval) bool { return interval.AppendCount == 0 })
}

// findBucketBound returns the upper bound of the bucket of latency, in microseconds.
func findBucketBound(latency time.Duration) int64 {
	microseconds := max(1, float64(latency)/float64(time.Microsecond))
	return int64(math.Ceil(math.Exp2(math.Ceil(bucketsPerDoubling*math.Log2(microseconds)) / bucketsPerDoubling)))
}
