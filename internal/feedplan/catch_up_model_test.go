package feedplan

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	modelTick = 50 * time.Microsecond
	// The receiver's link and the log's growth, in MB/s.
	modelLinkRate, modelLiveRate = 112, 12.7
	modelRoundTrip               = 2500 * time.Microsecond
	modelStallPeriod             = 11 * time.Second
)

// catchUpModel is a lagging voter and its sources in virtual time. A reply passes two FIFO queues:
// its source's path, and then the receiver's link.
type catchUpModel struct {
	// pathRates holds each source's rate in MB/s.
	pathRates []float64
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
	replyCount        int
}

type modelSource struct {
	name        string
	pathRate    float64
	pacer       *Pacer
	queuedCount int
	idleTime    clock.Instant
}

// runFor returns the share of the spare link that a new copy uses within duration.
func (m *catchUpModel) runFor(duration time.Duration) (spareShare float64) {
	m.random, m.actionsByTick, m.pacer = rand.New(rand.NewPCG(1, 2)), map[int][]func(){}, NewPacer(32<<20)
	m.topology = Topology{Role: service.RoleVoter, Voters: buildEndpoints("v", len(m.pathRates))}
	for i, rate := range m.pathRates {
		m.sources = append(m.sources, &modelSource{name: m.topology.Voters[i].Name, pathRate: rate, pacer: NewPacer(32 << 20)})
		m.sources[i].pacer.ObserveCommit(0)
	}
	for tick := range int(duration / modelTick) {
		for _, action := range m.actionsByTick[tick] {
			action()
		}
		delete(m.actionsByTick, tick)
		m.sendRequest()
		for i, source := range m.sources {
			if m.now.Sub(0)%modelStallPeriod == modelStallPeriod*time.Duration(2*i+1)/time.Duration(2*len(m.sources)) {
				source.idleTime = max(source.idleTime, m.now).Add(m.stallDuration)
			}
			if source.queuedCount > 0 {
				m.sendReply(source)
			}
		}
		m.now = m.now.Add(modelTick)
	}
	copyRate := float64(m.replyCount) * targetRangeBytes / 1e6 / duration.Seconds()
	return (copyRate - modelLiveRate) / (modelLinkRate - modelLiveRate)
}

func (m *catchUpModel) scheduleAction(dueTime clock.Instant, action func()) {
	tick := int(dueTime.Sub(0)/modelTick) + 1
	m.actionsByTick[tick] = append(m.actionsByTick[tick], action)
}

func (m *catchUpModel) sampleOneWayDelay() time.Duration {
	return (modelRoundTrip + time.Duration(m.random.ExpFloat64()*float64(m.meanJitter))) / 2
}

func computeSerializationDelay(megabytesPerSecond float64) time.Duration {
	return time.Duration(targetRangeBytes * 1e3 / megabytesPerSecond)
}

func (m *catchUpModel) sendRequest() {
	if isAdmitted, _ := m.pacer.Admit(m.now, ChunkBytes); !isAdmitted {
		return
	}
	name := m.selector.RankSources(m.now, m.topology)[0].Name
	m.selector.BeginRequest(name)
	source := m.sources[slices.IndexFunc(m.sources, func(source *modelSource) bool { return source.name == name })]
	m.scheduleAction(m.now.Add(m.sampleOneWayDelay()), func() { source.queuedCount++ })
}

func (m *catchUpModel) sendReply(source *modelSource) {
	if isAdmitted, _ := source.pacer.Admit(m.now, ChunkBytes); !isAdmitted {
		return
	}
	source.queuedCount--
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
			m.selector.EndRequest(source.name)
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
