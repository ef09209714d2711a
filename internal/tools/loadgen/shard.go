package loadgen

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// shard generates the Poisson arrivals of some producers, and serves their connections from one goroutine.
type shard struct {
	generator *Generator
	// isPublic means that the producers have Go clients, and isSecondary that they send Config.SecondaryRate.
	isPublic, isSecondary bool
	producers             []*producer
	// cumulativeRates[i] is the total appends a second of producers 0 to i.
	cumulativeRates []float64
	poller          poller

	mutex       sync.Mutex
	random      *rand.Rand
	nextArrival clock.Instant
	// No producer from index connectedEnd on has connected yet. They first dial in index order.
	connectedEnd int
	// lastNumber is the last one used of the shard's block of append numbers.
	lastNumber, blockEnd checker.AppendNumber
	// backlog holds due operations in order. Config.Timeout bounds its length.
	backlog []operation
	delayed operationHeap
	// openCount counts the operations in backlog, in delayed and in flight.
	openCount                   int
	failedCount, abandonedCount int
	refusalCodes                []problem.Code
	latestAcknowledgedArrival   clock.Instant
	attempts                    checker.List[checker.Attempt]
	samples                     checker.List[sample]
	// sendDelays holds the time from intended to actual transmission of one append in sendDelayPeriod.
	sendDelays checker.List[time.Duration]
}

// transmission is an attempt that is registered as in flight and not yet written.
type transmission struct {
	conn appendConn
	id   clientproto.CorrelationID
	operation
}

// createShards sets g.shards and g.producers. After an error, g.shards has those to close.
func (g *Generator) createShards() error {
	config := &g.config
	isPublic := config.Protocol == ProtocolClient
	g.addShards(config.Rate, config.Producers, isPublic, false)
	if config.SecondaryRate > 0 {
		producerCount := countDefaultProducers(config.SecondaryRate)
		if !isPublic {
			// The waits then cover every server.
			producerCount = max(producerCount, len(g.servers)-g.fallbackServerCount)
		}
		g.addShards(config.SecondaryRate, producerCount, !isPublic, true)
	}
	for i, s := range g.shards {
		if s.isPublic {
			s.createClients()
		} else if err := s.poller.open(); err != nil {
			g.shards = g.shards[:i]
			return err
		}
	}
	return nil
}

// addShards deals producers to new shards in Zipf rank order, and spreads them evenly over the servers.
func (g *Generator) addShards(totalRate, producerCount int, isPublic, isSecondary bool) {
	config := &g.config
	shards := make([]*shard, max(1, min(1+totalRate/ratePerShard, producerCount/minProducersPerShard, runtime.GOMAXPROCS(0)/2, maxShardCount)))
	for i := range shards {
		shards[i] = &shard{generator: g, isPublic: isPublic, isSecondary: isSecondary, random: rand.New(rand.NewPCG(config.Seed, uint64(len(g.shards)+i)))}
	}
	totalWeight := 0.0
	for rank := range producerCount {
		totalWeight += math.Pow(float64(rank+1), -zipfExponent)
	}
	homeServerCount := len(g.servers) - g.fallbackServerCount
	serverIndex := int(config.Seed % uint64(homeServerCount))
	for i, s := range shards {
		rate := 0.0
		for rank := i; rank < producerCount; rank += len(shards) {
			rate += float64(totalRate) * math.Pow(float64(rank+1), -zipfExponent) / totalWeight
			s.cumulativeRates = append(s.cumulativeRates, rate)
			s.producers = append(s.producers, &producer{shard: s, index: len(s.producers), homeServerIndex: serverIndex})
			serverIndex = (serverIndex + 1) % homeServerCount
		}
	}
	for rank := range producerCount {
		g.producers = append(g.producers, shards[rank%len(shards)].producers[rank/len(shards)])
	}
	g.shards = append(g.shards, shards...)
}

// run returns once the load has ended and every operation is complete.
func (s *shard) run() {
	s.nextArrival = s.generator.startTime
	s.advanceArrival()
	if s.isPublic {
		s.runClients()
	} else {
		s.runConnections()
	}
}

func (s *shard) runConnections() {
	var transmissions []transmission
	var buffers connBuffers
	nextHangCheck := s.generator.startTime
	for isDone := false; !isDone; {
		s.mutex.Lock()
		readable := s.poller.listReadable(s.getStepLimit())
		for _, current := range readable {
			s.producers[current.Fd].receiveReplies(&buffers)
		}
		now, endTime := clock.Now(), s.generator.getEndTime()
		s.admitDueOperations(now, endTime)
		if now >= nextHangCheck {
			nextHangCheck = now.Add(hangCheckInterval)
			for _, current := range s.producers {
				current.reconnectIfHung(now.Add(-s.generator.protocol.serverTimeout - replyGrace))
			}
		}
		transmissions = s.assignBacklog(transmissions[:0], now)
		wakeTime := now.Add(maxSleep)
		if len(s.backlog) > 0 {
			wakeTime = now
		} else if s.nextArrival < endTime {
			wakeTime = min(wakeTime, s.nextArrival)
		}
		isDone = now >= endTime && s.openCount == 0
		s.mutex.Unlock()

		buffers.stepTime = now
		s.writeTransmissions(transmissions, &buffers)
		if max(len(transmissions), len(readable)) < maxStepOperations {
			s.waitForNextStep(now, wakeTime)
		}
	}
}

// getStepLimit returns how many attempts a step may send, and how many sockets it may read. Large steps
// let a long backlog share writes. With a write for each attempt, it may drain more slowly than it grows.
func (s *shard) getStepLimit() int {
	if len(s.backlog) >= catchUpStepOperations {
		return catchUpStepOperations
	}
	return maxStepOperations
}

// waitForNextStep returns at wakeTime or on a reply, but spaces the steps of a busy shard. The
// interval grows with the shard's rate, because a wake-up costs as much as two appends. It counts as latency.
func (s *shard) waitForNextStep(stepStart, wakeTime clock.Instant) {
	interval := min(max(maxStepInterval*time.Duration(s.getRate())/maxStepIntervalRate, minStepInterval), maxStepInterval)
	if now, earliest := clock.Now(), stepStart.Add(interval); wakeTime > max(now, earliest) {
		s.poller.waitUntilReadable(wakeTime.Sub(now))
	} else if now < earliest {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(earliest.Sub(now)))), nil) // An interruption only starts the next step early.
	}
}

// close must follow the end of run and of every dial.
func (s *shard) close() {
	for _, current := range s.producers {
		if current.conn != nil {
			current.conn.getSocket().close()
		}
	}
	if !s.isPublic {
		s.poller.close()
	}
}

func (s *shard) getRate() float64 { return s.cumulativeRates[len(s.cumulativeRates)-1] }

func (s *shard) advanceArrival() {
	rate := s.getRate()
	if elapsed, ramp := s.nextArrival.Sub(s.generator.startTime), s.generator.config.RampDuration; elapsed < ramp {
		rate *= max(minRampShare, elapsed.Seconds()/ramp.Seconds())
	}
	s.nextArrival = s.nextArrival.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
}

// allocateNumber takes numbers in blocks, so that the shards do not contend for one counter.
func (s *shard) allocateNumber() checker.AppendNumber {
	const blockLength = 256
	if s.lastNumber == s.blockEnd {
		s.blockEnd = checker.AppendNumber(s.generator.lastNumber.Add(blockLength))
		s.lastNumber = s.blockEnd - blockLength
	}
	s.lastNumber++
	return s.lastNumber
}

func (s *shard) admitDueOperations(now, endTime clock.Instant) {
	for len(s.delayed) > 0 && s.delayed[0].attemptStart <= now {
		s.backlog = append(s.backlog, heap.Pop(&s.delayed).(operation))
	}
	for ; s.nextArrival < min(now, endTime); s.advanceArrival() {
		producerIndex, _ := slices.BinarySearch(s.cumulativeRates, s.random.Float64()*s.getRate())
		arrival := operation{intendedTime: s.nextArrival, number: s.allocateNumber(), producerIndex: int32(producerIndex)}
		arrival.firstServerIndex = uint16(s.producers[producerIndex].homeServerIndex)
		s.backlog = append(s.backlog, arrival)
		s.openCount++
		if s.random.Float64() < duplicateShare {
			delay := time.Duration(float64(minDuplicateDelay) * math.Pow(duplicateDelayRatio, s.random.Float64()))
			s.scheduleRepeat(arrival, kindDuplicate, min(arrival.intendedTime.Add(delay), endTime))
		}
	}
}

// assignBacklog registers operations as in flight until no producer is available.
func (s *shard) assignBacklog(transmissions []transmission, now clock.Instant) []transmission {
	emptyBacklog, stepLimit := s.backlog[:0], s.getStepLimit()
	for ; len(s.backlog) > 0 && len(transmissions) < stepLimit; s.backlog = s.backlog[1:] {
		current := s.backlog[0]
		if now.Sub(current.intendedTime) > s.generator.config.Timeout {
			s.completeOperation(current, infiniteLatency)
			continue
		}
		selected := s.selectProducer(current)
		if selected == nil {
			break
		}
		current.lastServerIndex = uint16(selected.serverIndex)
		if current.attemptCount == 0 && current.kind == kindOriginal {
			current.firstServerIndex = current.lastServerIndex
			s.recordSendDelay(current, now)
		}
		current.attemptStart = now
		current.attemptCount++
		transmissions = append(transmissions, transmission{selected.conn, selected.inFlight.addAttempt(current), current})
	}
	if len(s.backlog) == 0 {
		s.backlog = emptyBacklog // The next step reuses the capacity.
	}
	return transmissions
}

// selectProducer prefers the operation's own producer for a first attempt, and a producer on
// another server for a retry. It returns nil if none is available.
func (s *shard) selectProducer(current operation) (selected *producer) {
	const maxSameServerCandidates = 8
	isRetry := current.attemptCount > 0
	if own := s.producers[current.producerIndex]; !isRetry && own.isAvailable() {
		return own
	}
	// A search that started beyond connectedEnd would always end at the first producer, and send
	// one server the appends of all producers that have yet to connect.
	start, candidateCount := s.random.IntN(max(1, s.connectedEnd)), 0
	for i := 0; i < s.connectedEnd && candidateCount < maxSameServerCandidates; i++ {
		if candidate := s.producers[(start+i)%s.connectedEnd]; candidate.isAvailable() {
			if !isRetry || candidate.serverIndex != int(current.lastServerIndex) {
				return candidate
			}
			selected = candidate
			candidateCount++
		}
	}
	return selected
}

func (s *shard) recordSendDelay(current operation, sendTime clock.Instant) {
	if current.kind == kindOriginal && current.number%sendDelayPeriod == 1 {
		s.sendDelays.Add(sendTime.Sub(current.intendedTime))
	}
}

// generateEvents returns the events to send for current. They alias buffer.
func (s *shard) generateEvents(current operation, buffer *eventBuffer) []event.Event {
	events := s.generator.workload.generateEvents(current.number, buffer)
	if current.kind == kindAltered {
		events[len(events)-1].Data[0]++
	}
	return events
}

func (s *shard) writeTransmissions(transmissions []transmission, buffers *connBuffers) {
	contents := &s.generator.workload
	for _, current := range transmissions {
		events := s.generateEvents(current.operation, &buffers.events)
		buffers.attemptNumber = uint32(current.attemptCount)
		current.conn.queueAppend(current.id, contents.formatRequestID(current.number), events, buffers)
	}
	for _, current := range transmissions {
		current.conn.flush()
	}
}
