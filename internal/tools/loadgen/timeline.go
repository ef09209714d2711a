package loadgen

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// sample is the latency of one append. Duplicates have none.
type sample struct {
	intendedTime clock.Instant
	latency      time.Duration
	// serverIndex identifies the server of the first attempt, or a Go client's first configured one.
	serverIndex uint16
}

func (s *sample) isAcknowledged() bool { return s.latency != infiniteLatency }

// Timeline answers questions about parts of a run. Its times count from the start of the load.
type Timeline struct {
	// Duration is the length of the load.
	Duration time.Duration

	startTime     clock.Instant
	samples       checker.List[sample]
	publicSamples checker.List[sample]
	servers       []service.Member
	leaderships   []checker.Leadership
	readers       []*reader
	frontier      checker.Frontier
	// acknowledgementTimes is sorted, and has one element for each acknowledged append.
	acknowledgementTimes []time.Duration
}

// Interval describes one part of a Timeline.
type Interval struct {
	StartSeconds float64 `json:"start_seconds"`
	// AcknowledgedPerSecond counts the acknowledgements that arrived in the interval.
	AcknowledgedPerSecond float64 `json:"acknowledged_per_second"`
	// Latency covers the appends whose intended send time is in the interval.
	Latency
	// Leader and Term are the newest that a voter had reported by the end of the interval.
	Leader string     `json:"leader"`
	Term   event.Term `json:"term"`
}

// Gap is a time in which no producer received an acknowledgement.
type Gap struct {
	Start, Length time.Duration
}

func (g *Generator) buildTimeline(frontier checker.Frontier) *Timeline {
	t := &Timeline{Duration: g.getEndTime().Sub(g.startTime), startTime: g.startTime, servers: g.servers, leaderships: g.leaderships, readers: g.readers, frontier: frontier}
	for _, s := range g.shards {
		if !s.isSecondary {
			t.samples.AddList(&s.samples, 0)
		}
		if s.isPublic {
			t.publicSamples.AddList(&s.samples, 0)
		}
	}
	t.acknowledgementTimes = t.listAcknowledgementTimes(slices.Repeat([]bool{true}, len(t.servers)))
	return t
}

func (t *Timeline) listAcknowledgementTimes(isServerIncluded []bool) []time.Duration {
	times := make([]time.Duration, 0, t.samples.Len())
	for current := range t.samples.All() {
		if current.isAcknowledged() && isServerIncluded[current.serverIndex] {
			times = append(times, current.intendedTime.Sub(t.startTime)+current.latency)
		}
	}
	slices.Sort(times)
	return times
}

// matchServers reports for each server index whether names has that server.
func (t *Timeline) matchServers(names []string) []bool {
	isMatch := make([]bool, len(t.servers))
	for index, server := range t.servers {
		isMatch[index] = slices.Contains(names, server.Name)
	}
	return isMatch
}

func (t *Timeline) countAcknowledgementsBefore(elapsed time.Duration) int {
	count, _ := slices.BinarySearch(t.acknowledgementTimes, elapsed)
	return count
}

func (t *Timeline) measureDrainTime() time.Duration {
	if len(t.acknowledgementTimes) == 0 {
		return infiniteLatency
	}
	return max(0, t.acknowledgementTimes[len(t.acknowledgementTimes)-1]-t.Duration)
}

// findMinServerShare returns the lowest acknowledged share of the appends that were first sent to one server.
func (t *Timeline) findMinServerShare() float64 {
	counts := make([]struct{ sent, acknowledged float64 }, len(t.servers))
	for current := range t.samples.All() {
		if counts[current.serverIndex].sent++; current.isAcknowledged() {
			counts[current.serverIndex].acknowledged++
		}
	}
	share := 1.0
	for _, count := range counts {
		if count.sent > 0 {
			share = min(share, count.acknowledged/count.sent)
		}
	}
	return share
}

// MeasureThroughput returns the acknowledgements a second that arrived in [start, end).
func (t *Timeline) MeasureThroughput(start, end time.Duration) float64 {
	return float64(t.countAcknowledgementsBefore(end)-t.countAcknowledgementsBefore(start)) / (end - start).Seconds()
}

// MeasureLatency covers the appends whose intended send time is in [start, end), except those
// that were first sent to a member in excludedNames.
func (t *Timeline) MeasureLatency(start, end time.Duration, excludedNames ...string) Latency {
	return t.MeasureLatencyWhen(func(elapsed time.Duration) bool { return elapsed >= start && elapsed < end }, excludedNames)
}

// MeasureLatencyWhen is MeasureLatency for the intended send times that isIncluded selects.
func (t *Timeline) MeasureLatencyWhen(isIncluded func(elapsed time.Duration) bool, excludedNames []string) Latency {
	var latencies []time.Duration
	isExcluded := t.matchServers(excludedNames)
	for current := range t.samples.All() {
		if isIncluded(current.intendedTime.Sub(t.startTime)) && !isExcluded[current.serverIndex] {
			latencies = append(latencies, current.latency)
		}
	}
	return summarizeLatencies(latencies)
}

// FindLongestGap returns the longest gap that overlaps [start, end), with its whole length.
// A gap that no acknowledgement ends lasts until the end of the load.
func (t *Timeline) FindLongestGap(start, end time.Duration) (longest Gap) {
	for i, last := t.countAcknowledgementsBefore(start), t.countAcknowledgementsBefore(end); i <= last; i++ {
		gapStart, gapEnd := time.Duration(0), t.Duration
		if i > 0 {
			gapStart = t.acknowledgementTimes[i-1]
		}
		if i < len(t.acknowledgementTimes) {
			gapEnd = t.acknowledgementTimes[i]
		}
		if gapEnd-gapStart > longest.Length {
			longest = Gap{Start: gapStart, Length: gapEnd - gapStart}
		}
	}
	return longest
}

// FindLongestServerGap is FindLongestGap for the appends that were first sent to the named members.
func (t *Timeline) FindLongestServerGap(start, end time.Duration, names []string) Gap {
	subset := Timeline{Duration: t.Duration, acknowledgementTimes: t.listAcknowledgementTimes(t.matchServers(names))}
	return subset.FindLongestGap(start, end)
}

// ListIntervals divides the load into intervals of the given length; the last may be shorter.
func (t *Timeline) ListIntervals(length time.Duration) []Interval {
	intervals := make([]Interval, (t.Duration+length-1)/length)
	latencies := make([][]time.Duration, len(intervals))
	for current := range t.samples.All() {
		index := min(int(current.intendedTime.Sub(t.startTime)/length), len(intervals)-1)
		latencies[index] = append(latencies[index], current.latency)
	}
	for i := range intervals {
		start := time.Duration(i) * length
		end := min(start+length, t.Duration)
		leadership := findLeadership(t.leaderships, t.startTime.Add(end))
		intervals[i] = Interval{
			StartSeconds: start.Seconds(), AcknowledgedPerSecond: t.MeasureThroughput(start, end),
			Latency: summarizeLatencies(latencies[i]), Leader: leadership.Leader, Term: leadership.Term,
		}
	}
	return intervals
}
