package feedplan

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	modelTick = 50 * time.Microsecond
	// The receiver's link and the log's growth, in MB/s.
	modelLinkRate, modelLiveRate = 112, 12.7
	modelStallPeriod             = 11 * time.Second
	// modelMaxQueueDelay is the length of a full queue, at which the feed falls behind.
	modelMaxQueueDelay = 50 * time.Millisecond
	// modelReadAheadCount is the number of replies that fit the memory bound of the Reassembler.
	modelReadAheadCount = 120
	// modelControlDuration is the time with commits before the copy starts.
	modelControlDuration = 4 * time.Second
)

// catchUpModel is a lagging voter and its sources in virtual time. A reply passes two FIFO queues:
// its source's path, and then the receiver's link. The feed and the acknowledgements of replication
// share the first, and a commit needs those of two sources.
type catchUpModel struct {
	// pathRates holds each source's rate in MB/s.
	pathRates []float64
	// feedCopyCounts holds the number of followers that each source feeds during the copy.
	feedCopyCounts []int
	roundTrip      time.Duration
	// meanJitter is the mean of the exponential delays in one round trip.
	meanJitter time.Duration
	// Each path stops for stallDuration once in modelStallPeriod.
	stallDuration time.Duration
	isCommitSlow  bool

	random            *rand.Rand
	now, linkIdleTime clock.Instant
	actionsByTick     map[int][]func()
	topology          Topology
	selector          SourceSelector
	pacer             *Pacer
	sources           []*modelSource
	monitor           background.CommitMonitor
	commitLatencies   []time.Duration
	// openRequestIDs is in ascending order.
	openRequestIDs           []int
	requestCount, replyCount int
}

type modelSource struct {
	name     string
	pathRate float64
	pacer    *Pacer
	// queue holds the function that ends each waiting request.
	queue    []func()
	idleTime clock.Instant
}

// runFor returns the share of the spare link that a new copy uses within duration, and the
// p99 of the commit latency relative to that before the copy.
func (m *catchUpModel) runFor(duration time.Duration) (spareShare, p99Ratio float64) {
	m.random, m.actionsByTick, m.pacer = rand.New(rand.NewPCG(1, 2)), map[int][]func(){}, NewPacer(32<<20)
	m.topology = Topology{Role: service.RoleVoter, Voters: buildEndpoints("v", len(m.pathRates))}
	for i, rate := range m.pathRates {
		m.sources = append(m.sources, &modelSource{name: m.topology.Voters[i].Name, pathRate: rate, pacer: NewPacer(32 << 20)})
		m.sources[i].pacer.ObserveCommit(0)
	}
	for tick := range int((modelControlDuration + duration) / modelTick) {
		for _, action := range m.actionsByTick[tick] {
			action()
		}
		delete(m.actionsByTick, tick)
		if m.now.Sub(0)%time.Millisecond == 0 {
			m.commitBatch()
		}
		if m.now.Sub(0) >= modelControlDuration {
			m.sendRequest()
		}
		for i, source := range m.sources {
			if m.now.Sub(0)%modelStallPeriod == modelStallPeriod*time.Duration(2*i+1)/time.Duration(2*len(m.sources)) {
				source.idleTime = max(source.idleTime, m.now).Add(m.stallDuration)
			}
			if len(source.queue) > 0 {
				m.sendReply(source)
			}
		}
		m.now = m.now.Add(modelTick)
	}
	copyRate := float64(m.replyCount) * targetRangeBytes / 1e6 / duration.Seconds()
	controlCount := modelControlDuration / time.Millisecond
	return (copyRate - modelLiveRate) / (modelLinkRate - modelLiveRate), computeP99(m.commitLatencies[controlCount:]) / computeP99(m.commitLatencies[:controlCount])
}

func computeP99(latencies []time.Duration) float64 {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*99/100].Seconds()
}

// commitBatch commits the events of one millisecond. Without queues that takes 3 ms and an exponential delay with a mean of 1 ms.
func (m *catchUpModel) commitBatch() {
	var delays []time.Duration
	for i, source := range m.sources {
		queueDelay := max(source.idleTime.Sub(m.now), 0)
		delays = append(delays, queueDelay+m.sampleOneWayDelay()+m.sampleOneWayDelay())
		copyCount := m.feedCopyCounts[i]
		if m.now.Sub(0) < modelControlDuration {
			copyCount = remoteFanOut
		}
		if queueDelay < modelMaxQueueDelay {
			source.idleTime = m.now.Add(queueDelay + time.Duration(float64(copyCount)*modelLiveRate/source.pathRate*float64(time.Millisecond)))
		}
	}
	slices.Sort(delays)
	latency := delays[1] + time.Duration((3+m.random.ExpFloat64())*float64(time.Millisecond))
	m.commitLatencies = append(m.commitLatencies, latency)
	m.monitor.ObserveLatency(m.now, latency, m.requestCount == 0)
}

func (m *catchUpModel) scheduleAction(dueTime clock.Instant, action func()) {
	tick := int(dueTime.Sub(0)/modelTick) + 1
	m.actionsByTick[tick] = append(m.actionsByTick[tick], action)
}

func (m *catchUpModel) sampleOneWayDelay() time.Duration {
	return (m.roundTrip + time.Duration(m.random.ExpFloat64()*float64(m.meanJitter))) / 2
}

func computeSerializationDelay(megabytesPerSecond float64) time.Duration {
	return time.Duration(targetRangeBytes * 1e3 / megabytesPerSecond)
}

func (m *catchUpModel) sendRequest() {
	if len(m.openRequestIDs) > 0 && m.requestCount-m.openRequestIDs[0] >= modelReadAheadCount {
		return
	}
	if isAdmitted, _ := m.pacer.Admit(m.now, ChunkBytes); !isAdmitted {
		return
	}
	name := m.selector.RankSources(m.now, m.topology)[0].Name
	request := m.selector.BeginRequest(m.now, name)
	source := m.sources[slices.IndexFunc(m.sources, func(source *modelSource) bool { return source.name == name })]
	id := m.requestCount
	m.requestCount, m.openRequestIDs = id+1, append(m.openRequestIDs, id)
	endRequest := func() {
		m.selector.EndRequest(m.now, request, true)
		m.openRequestIDs = slices.DeleteFunc(m.openRequestIDs, func(openID int) bool { return openID == id })
	}
	m.scheduleAction(m.now.Add(m.sampleOneWayDelay()), func() { source.queue = append(source.queue, endRequest) })
}

func (m *catchUpModel) sendReply(source *modelSource) {
	if isAdmitted, _ := source.pacer.Admit(m.now, ChunkBytes); !isAdmitted {
		return
	}
	endRequest := source.queue[0]
	source.queue = source.queue[1:]
	grantTime, pathDelay := m.now, computeSerializationDelay(source.pathRate)
	departureTime := max(source.idleTime, m.now)
	source.idleTime = departureTime.Add(pathDelay)
	m.scheduleAction(departureTime.Add(m.sampleOneWayDelay()), func() {
		probeTime, returnDelay := max(m.linkIdleTime, m.now), m.sampleOneWayDelay()
		m.linkIdleTime = probeTime.Add(computeSerializationDelay(modelLinkRate))
		arrivalTime := max(m.linkIdleTime, m.now.Add(pathDelay))
		transfer := Transfer{
			Peer: source.name, ByteCount: targetRangeBytes,
			RoundTrip: probeTime.Sub(grantTime) + returnDelay, Duration: arrivalTime.Sub(grantTime) + returnDelay,
		}
		m.scheduleAction(arrivalTime, func() {
			m.replyCount++
			endRequest()
			m.finishTransfer(m.pacer, transfer, PriorityCatchUp.GetMinReceiveWindow(), false)
		})
		m.scheduleAction(arrivalTime.Add(returnDelay), func() {
			m.finishTransfer(source.pacer, transfer, PriorityCatchUp.GetMinSendWindow(), m.isCommitSlow)
		})
	})
}

func (m *catchUpModel) finishTransfer(pacer *Pacer, transfer Transfer, minWindowBytes int, isCommitSlow bool) {
	transfer.MinWindowBytes, transfer.IsCommitSlow = minWindowBytes, isCommitSlow
	pacer.ObserveTransfer(m.now, transfer)
	pacer.Release(ChunkBytes)
}
