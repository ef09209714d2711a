package swim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const (
	fullClusterSize  = 635
	seedCount        = 5
	maxRaceProcesses = 100
	hostCount        = 20
)

type scheduledEvent struct {
	instant  clock.Instant
	sequence int
	run      func()
}

type eventHeap []scheduledEvent

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].instant < h[j].instant || h[i].instant == h[j].instant && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(scheduledEvent)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// process is a node and a model of its driver.
type process struct {
	*Node
	index int
	// isKilled means that the kernel refuses connections.
	isKilled bool
	isPaused bool
	// inbox holds the inputs that arrived during a pause.
	inbox   []func()
	timer   clock.Instant
	watches []service.Endpoint
}

// network runs nodes in virtual time.
type network struct {
	t         *testing.T
	random    *rand.Rand
	now       clock.Instant
	events    eventHeap
	processes []*process
	byAddress map[string]*process
	lossRate  float64
	maxJitter time.Duration
	isCut     func(from, to *process) bool
	// adjustDatagram, unless nil, returns the extra delay and loss rate of datagrams only.
	adjustDatagram func(from, to *process) (delay time.Duration, lossRate float64)
	// mayListDead says which death verdicts are correct. Any other fails the test.
	mayListDead func(observer, listed *process) bool

	eventCount, packetCount, packetBytes, exchangeCount, suspicionCount int
	trafficChecksum                                                     uint32
}

func newNetwork(t *testing.T) *network {
	return &network{
		t:           t,
		maxJitter:   2 * time.Millisecond,
		random:      rand.New(rand.NewPCG(*randomSeed, 0)),
		byAddress:   map[string]*process{},
		isCut:       func(_, _ *process) bool { return false },
		mayListDead: func(_, listed *process) bool { return listed.isKilled },
	}
}

// newCluster returns an idle cluster whose views were filled directly, which is faster than a join.
func newCluster(t *testing.T, size int) *network {
	w := newNetwork(t)
	for range size {
		w.addProcess()
	}
	for _, p := range w.processes {
		for _, other := range w.processes {
			p.mergeRecord(other.self.record, sourceExchange)
		}
		p.effects.Changes = nil
		for _, seed := range w.processes[:min(size, seedCount)] {
			p.finishSeedAttempt(seed.self.Address, seed.self.Name)
		}
	}
	w.runFor(2 * time.Second)
	return w
}

func getTestProfile(index int) Profile {
	role := service.RoleGateway
	if index < seedCount {
		role = service.RoleVoter
	}
	host := fmt.Sprintf("192.0.2.%d", index%hostCount)
	return Profile{
		Name:    fmt.Sprintf("%s-%d", role, index),
		Role:    role,
		Address: fmt.Sprintf("%s:%d", host, 7400+2*index),
		HTTPURL: fmt.Sprintf("http://%s:%d", host, 7401+2*index),
	}
}

func (w *network) addProcess() { w.startProcess(getTestProfile(len(w.processes))) }

func (w *network) startProcess(profile Profile) *process {
	if len(w.processes) == maxRaceProcesses && servicetest.IsRaceBuild() {
		w.t.Skip("the network uses one goroutine, so a large one only runs without the race detector")
	}
	config := Config{Profile: profile, ProcessID: uint64(len(w.processes)), Random: rand.New(rand.NewPCG(w.random.Uint64(), 0))}
	for index := range seedCount {
		config.SeedAddresses = append(config.SeedAddresses, getTestProfile(index).Address)
	}
	p := &process{Node: New(config, w.now), index: len(w.processes), timer: clock.Never}
	w.processes, w.byAddress[profile.Address] = append(w.processes, p), p
	w.scheduleInput(p, 0, func() {})
	return p
}

func (w *network) killProcess(killed *process) {
	killed.isKilled = true
	endpoint := killed.self.getEndpoint()
	for _, p := range w.processes {
		if slices.Contains(p.watches, endpoint) && !w.isCut(killed, p) {
			w.scheduleInput(p, 20*time.Millisecond+w.drawLatency(), func() {
				if w.byAddress[endpoint.Address].isKilled {
					p.ReportRefusal(w.now, endpoint)
				}
			})
		}
	}
}

func (w *network) pauseProcess(p *process, duration time.Duration) {
	p.isPaused = true
	w.scheduleEvent(duration, func() {
		inbox := p.inbox
		p.isPaused, p.inbox = false, nil
		w.deliverInput(p, func() {
			for _, input := range inbox {
				input()
			}
		})
	})
}

func (w *network) drawLatency() time.Duration {
	return 500*time.Microsecond + time.Duration(w.random.Int64N(int64(w.maxJitter)))
}

func (w *network) scheduleEvent(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, scheduledEvent{instant: w.now.Add(delay), sequence: w.eventCount, run: run})
}

func (w *network) scheduleInput(p *process, delay time.Duration, input func()) {
	w.scheduleEvent(delay, func() { w.deliverInput(p, input) })
}

func (w *network) deliverInput(p *process, input func()) {
	if p.isKilled {
		return
	}
	if p.isPaused {
		p.inbox = append(p.inbox, input)
		return
	}
	input()
	p.SetBacklog(len(p.inbox) > 0)
	w.performEffects(p, p.Advance(w.now))
	deadline := p.Deadline()
	if deadline <= w.now {
		w.t.Fatalf("%s has deadline %d, expected one after %d", p.self.Name, deadline, w.now)
	}
	if deadline < p.timer || p.timer <= w.now {
		p.timer = deadline
		w.scheduleEvent(deadline.Sub(w.now), func() {
			if p.timer == deadline {
				w.deliverInput(p, func() {})
			}
		})
	}
}

func (w *network) performEffects(p *process, effects Effects) {
	w.sendPackets(p, effects.Packets)
	for _, request := range effects.Exchanges {
		w.runExchange(p, request)
	}
	p.watches = slices.DeleteFunc(p.watches, func(e service.Endpoint) bool { return slices.Contains(effects.StoppedWatches, e) })
	p.watches = append(p.watches, effects.StartedWatches...)
	for _, changed := range effects.Changes {
		if changed.State == service.Suspect {
			w.suspicionCount++
		}
		if changed.State == service.Dead && !w.mayListDead(p, w.byAddress[changed.Address]) {
			w.t.Fatalf("at %v, %s falsely lists %s as dead: %v", w.now.Sub(0), p.self.Name, changed.Name, changed.Accusations)
		}
	}
}

func (w *network) sendPackets(from *process, packets []Message) {
	for _, packet := range packets {
		w.packetCount++
		w.packetBytes += len(packet.Payload)
		w.trafficChecksum = crc32.Update(w.trafficChecksum, castagnoliTable, packet.Payload[:checksumBytes])
		to := w.byAddress[packet.Address]
		if to == nil || w.isCut(from, to) || w.random.Float64() < w.lossRate {
			continue
		}
		delay := w.drawLatency()
		if w.adjustDatagram != nil {
			extraDelay, lossRate := w.adjustDatagram(from, to)
			if delay += extraDelay; w.random.Float64() < lossRate {
				continue
			}
		}
		w.scheduleInput(to, delay, func() { w.checkNoError(to.HandlePacket(w.now, packet.Payload)) })
	}
}

func (w *network) runExchange(from *process, request Message) {
	w.exchangeCount++
	isFinished := false
	finishOnce := func(finish func()) func() {
		return func() {
			if !isFinished {
				isFinished = true
				finish()
			}
		}
	}
	fail := finishOnce(func() { from.FailExchange(w.now, request.Address) })
	switch to := w.byAddress[request.Address]; {
	case to == nil || to.isKilled:
		w.scheduleInput(from, w.drawLatency(), fail)
	case w.isCut(from, to) || w.isCut(to, from):
		w.scheduleInput(from, 3*time.Second, fail)
	default:
		w.scheduleInput(from, 3*time.Second, fail)
		w.scheduleInput(to, 5*w.drawLatency(), func() {
			reply, err := to.AnswerExchange(w.now, request.Payload)
			w.checkNoError(err)
			w.scheduleInput(from, w.drawLatency(), finishOnce(func() { w.checkNoError(from.FinishExchange(w.now, request.Address, reply)) }))
		})
	}
}

func (w *network) checkNoError(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *network) runFor(duration time.Duration) {
	end := w.now.Add(duration)
	for len(w.events) > 0 && w.events[0].instant <= end {
		event := heap.Pop(&w.events).(scheduledEvent)
		w.now = event.instant
		event.run()
	}
	w.now = end
}

func (w *network) runUntil(description string, timeout time.Duration, condition func() bool) {
	w.t.Helper()
	start := w.now
	for !condition() {
		if w.now.Sub(start) >= timeout {
			w.t.Fatalf("timeout after %v: %s", timeout, description)
		}
		w.runFor(20 * time.Millisecond)
	}
	w.t.Logf("%s after %v", description, w.now.Sub(start))
}

func (w *network) listRunning() []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p.isKilled || p.isPaused })
}

// isConverged reports whether each running process lists exactly the running processes as alive.
func (w *network) isConverged() bool {
	running := w.listRunning()
	for _, p := range running {
		if len(p.livePeers.members) != len(running)-1 || p.digest != running[0].digest {
			return false
		}
	}
	// Each digest covers its own member as alive, so equal digests have no suspect record.
	return true
}

// getListingFraction returns the fraction of running processes that list target in state expected.
func (w *network) getListingFraction(target *process, expected state) float64 {
	running, count := w.listRunning(), 0
	for _, p := range running {
		if m := p.byName[target.self.Name]; m != nil && m.listedState == expected && m.Address == target.self.Address {
			count++
		}
	}
	return float64(count) / float64(len(running))
}

func (w *network) runUntilListed(timeout time.Duration, fraction float64, expected state, targets ...*process) {
	w.t.Helper()
	w.runUntil(fmt.Sprintf("%v%% list %d members as %s", 100*fraction, len(targets), stateNames[expected]), timeout, func() bool {
		return !slices.ContainsFunc(targets, func(p *process) bool { return w.getListingFraction(p, expected) < fraction })
	})
}

// partitionAt cuts the processes below index off from the rest, and returns the function that heals the cut.
func (w *network) partitionAt(index int) (heal func()) {
	w.isCut = func(from, to *process) bool { return (from.index < index) != (to.index < index) }
	w.mayListDead = w.isCut
	return func() { w.isCut = func(_, _ *process) bool { return false } }
}

// measurePacketRate runs for duration and returns the packets per member and second.
func (w *network) measurePacketRate(duration time.Duration) float64 {
	w.t.Helper()
	w.packetCount, w.packetBytes, w.exchangeCount = 0, 0, 0
	w.runFor(duration)
	memberSeconds := float64(len(w.listRunning())) * duration.Seconds()
	w.t.Logf("per member and second: %.2f packets, %.0f bytes, %.3f exchanges",
		float64(w.packetCount)/memberSeconds, float64(w.packetBytes)/memberSeconds, float64(w.exchangeCount)/memberSeconds)
	return float64(w.packetCount) / memberSeconds
}

func (w *network) checkIdle() {
	w.t.Helper()
	w.runFor(3 * time.Second)
	if rate := w.measurePacketRate(3 * time.Second); rate > 6 || w.exchangeCount > 0 {
		w.t.Errorf("%.2f packets per member and second and %d exchanges, expected at most 6 and 0", rate, w.exchangeCount)
	}
}
