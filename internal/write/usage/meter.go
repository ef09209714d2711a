// Package usage finds the tokens and topics that send the leader the most.
package usage

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const (
	// A report covers the last periodDuration or two.
	periodDuration = 5 * time.Second
	// minReportDuration keeps the first appends of a term from showing as a high rate.
	minReportDuration = 100 * time.Millisecond
	// One byte of each 1/sampleDivisor of the period's bytes so far selects an append. That selects all of about the first
	// sampleDivisor appends, and 17,000 of 3.5 million. The error of a share of a tenth is then about 5%.
	sampleDivisor = 2048
	// maxNameCount bounds the names of a period. Later ones are not counted in it.
	maxNameCount = 20_000
	// reportedCount names are reported for their events, and as many for their bytes.
	reportedCount = 10
)

// Meter estimates rates from a sample of the appends that arrive, including duplicates. The zero value is ready to use, and it is safe for concurrent use.
type Meter struct {
	// periodBytes may include a few appends of the previous period.
	periodBytes atomic.Int64

	mutex             sync.Mutex
	current, previous period
	restartedAt       clock.Instant
}

type period struct {
	startedAt      clock.Instant
	tokens, topics totalsByName
}

type totals struct{ eventCount, byteCount float64 }

type totalsByName map[string]*totals

func (t totalsByName) addTotals(name string, added totals) {
	found := t[name]
	if found == nil {
		if len(t) == maxNameCount || !utf8.ValidString(name) {
			return
		}
		found = new(totals)
		t[strings.Clone(name)] = found
	}
	found.eventCount, found.byteCount = found.eventCount+added.eventCount, found.byteCount+added.byteCount
}

// ObserveRequests takes the valid appends of one block. It locks only for those that it samples.
func (m *Meter) ObserveRequests(now clock.Instant, requests []sequencer.Request) {
	var blockBytes int64
	for i := range requests {
		blockBytes += int64(len(requests[i].Append.Payload))
	}
	// Each block of an idle leader is sampled, and so ends an old period.
	stride := max(m.periodBytes.Add(blockBytes)/sampleDivisor, 1)
	distance := rand.Int64N(stride)
	for i := 0; i < len(requests) && distance < blockBytes; i++ {
		byteCount := int64(len(requests[i].Append.Payload))
		if distance < byteCount {
			m.recordSample(now, &requests[i].Append, max(float64(stride)/float64(byteCount), 1))
			distance += (byteCount - distance + stride - 1) / stride * stride
		}
		distance, blockBytes = distance-byteCount, blockBytes-byteCount
	}
}

func (m *Meter) recordSample(now clock.Instant, request *event.Append, weight float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rotateLocked(now)
	sample := totals{weight * float64(request.EventCount), weight * float64(len(request.Payload))}
	if request.Writer != "" {
		m.current.tokens.addTotals(request.Writer, sample)
	}
	request.VisitTopicSizes(func(topic string, eventCount, byteCount int) {
		m.current.topics.addTotals(topic, totals{weight * float64(eventCount), weight * float64(byteCount+len(topic))})
	})
}

// Restart must follow an election. Earlier appends went to another leader, so no rate is averaged over that time.
func (m *Meter) Restart(now clock.Instant) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restartedAt, m.current = now, period{}
	m.rotateLocked(now)
}

func (m *Meter) rotateLocked(now clock.Instant) {
	age := now.Sub(m.current.startedAt)
	if age < periodDuration && m.current.tokens != nil {
		return
	}
	if m.previous = m.current; age >= 2*periodDuration || m.current.tokens == nil {
		m.previous = period{startedAt: now.Add(-periodDuration)}
	}
	m.current = period{startedAt: m.previous.startedAt.Add(periodDuration), tokens: totalsByName{}, topics: totalsByName{}}
	m.periodBytes.Store(0)
}

// ReportUsage returns the busiest names. Events without a topic have the empty one.
func (m *Meter) ReportUsage(now clock.Instant) service.Usage {
	m.mutex.Lock()
	m.rotateLocked(now)
	seconds := max(now.Sub(max(m.previous.startedAt, m.restartedAt)), minReportDuration).Seconds()
	tokens, topics := listRates(seconds, m.previous.tokens, m.current.tokens), listRates(seconds, m.previous.topics, m.current.topics)
	m.mutex.Unlock()
	return service.Usage{Tokens: selectBusiest(tokens), Topics: selectBusiest(topics)}
}

func listRates(seconds float64, previous, current totalsByName) []service.UsageRate {
	rates := make([]service.UsageRate, 0, max(len(previous), len(current)))
	addRate := func(name string) {
		first, second := cmp.Or(previous[name], new(totals)), cmp.Or(current[name], new(totals))
		rates = append(rates, service.UsageRate{
			Name: name, EventsPerSecond: (first.eventCount + second.eventCount) / seconds, BytesPerSecond: (first.byteCount + second.byteCount) / seconds,
		})
	}
	for name := range current {
		addRate(name)
	}
	for name := range previous {
		if current[name] == nil {
			addRate(name)
		}
	}
	return rates
}

// selectBusiest returns those with the most events, and then those of the rest with the most bytes.
func selectBusiest(rates []service.UsageRate) []service.UsageRate {
	slices.SortFunc(rates, func(a, b service.UsageRate) int {
		return cmp.Or(cmp.Compare(b.EventsPerSecond, a.EventsPerSecond), cmp.Compare(a.Name, b.Name))
	})
	slices.SortStableFunc(rates[min(len(rates), reportedCount):], func(a, b service.UsageRate) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	return rates[:min(len(rates), 2*reportedCount)]
}
