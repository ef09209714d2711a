package loadgen

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// callerPool runs the blocking calls of a shard's public clients. It reuses goroutines, because a
// new one grows its stack several times on the way through TLS to the socket. The shard's mutex guards it.
type callerPool struct {
	// idleCallers is a stack, so that a call gets the goroutine whose memory is most likely to be cached.
	idleCallers []chan operation
	callCount   int
}

// takeCaller returns the input of an idle goroutine, or nil if the call needs a new one.
func (p *callerPool) takeCaller() (input chan operation) {
	p.callCount++
	if last := len(p.idleCallers) - 1; last >= 0 {
		input, p.idleCallers = p.idleCallers[last], p.idleCallers[:last]
	}
	return input
}

func (p *callerPool) releaseCaller(input chan operation) {
	p.callCount--
	p.idleCallers = append(p.idleCallers, input)
}

// createClients gives each producer of s a Go client with default settings. Its servers are the
// producer's home server, and then random others.
func (s *shard) createClients() {
	g := s.generator
	for _, current := range s.producers {
		addresses := []string{g.servers[current.homeServerIndex].Address}
		for len(addresses) < min(configuredServerCount, len(g.servers)) {
			if address := g.servers[rand.IntN(len(g.servers))].Address; !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
		current.client = g.newClient(client.Config{Servers: addresses, Timeout: g.config.Timeout})
	}
}

// connectClient appends until one append succeeds or the generator stops, because a Go client
// connects on first use. Those appends are verified, and are in no figure.
func (p *producer) connectClient() {
	s, g := p.shard, p.shard.generator
	for isActive := true; isActive; isActive = notify.Sleep(g.ctx, redialDelay) {
		attempt := s.callClient(operation{number: g.allocateNumber(), producerIndex: int32(p.index)}, new(eventBuffer))
		s.mutex.Lock()
		s.attempts.Add(attempt)
		s.mutex.Unlock()
		if attempt.Outcome == checker.Acknowledged {
			return
		}
	}
}

// runClients is run for a shard of public clients. It starts each call at its arrival, whether
// or not earlier ones have returned. Beyond maxInFlightLoad, arrivals wait in the backlog, which counts as latency.
func (s *shard) runClients() {
	var pool callerPool
	var due []operation
	var inputs []chan operation
	maxCallCount := minCallLimit + int(s.getRate()*maxInFlightLoad.Seconds())
	for isDone := false; !isDone; {
		s.mutex.Lock()
		now, endTime := clock.Now(), s.generator.getEndTime()
		s.admitDueOperations(now, endTime)
		due = s.takeBacklog(due[:0], maxCallCount-pool.callCount, now)
		inputs = inputs[:0]
		for range due {
			inputs = append(inputs, pool.takeCaller())
		}
		isDone = now >= endTime && s.openCount == 0
		s.mutex.Unlock()
		for i, input := range inputs {
			if input == nil {
				input = make(chan operation, 1)
				go s.runCaller(&pool, input)
			}
			input <- due[i]
		}
		wakeTime := now.Add(maxSleep)
		if s.nextArrival < endTime {
			wakeTime = min(wakeTime, max(s.nextArrival, now.Add(minStepInterval)))
		}
		time.Sleep(wakeTime.Sub(clock.Now()))
	}
	for _, input := range pool.idleCallers {
		close(input)
	}
}

// takeBacklog moves up to maxCount operations to due, and fails those that have waited for Config.Timeout.
func (s *shard) takeBacklog(due []operation, maxCount int, now clock.Instant) []operation {
	emptyBacklog := s.backlog[:0]
	for ; len(s.backlog) > 0; s.backlog = s.backlog[1:] {
		if current := s.backlog[0]; now.Sub(current.intendedTime) > s.generator.config.Timeout {
			s.completeOperation(current, infiniteLatency)
		} else if len(due) < maxCount {
			due = append(due, current)
		} else {
			return due
		}
	}
	s.backlog = emptyBacklog
	return due
}

func (s *shard) runCaller(pool *callerPool, input chan operation) {
	var buffer eventBuffer
	for current := range input {
		attempt := s.callClient(current, &buffer)
		s.mutex.Lock()
		s.finishCallLocked(current, attempt)
		pool.releaseCaller(input)
		s.mutex.Unlock()
	}
}

// callClient returns one attempt for the whole call, within which the client retries and hedges.
func (s *shard) callClient(current operation, buffer *eventBuffer) checker.Attempt {
	g, start := s.generator, clock.Now()
	// With the generator's context, every call would lock that context twice. Close ends the calls.
	receipt, err := s.producers[current.producerIndex].client.Append(context.Background(), g.workload.formatRequestID(current.number), clientconvert.ExportEvents(s.generateEvents(current, buffer))...)
	attempt := describeClientAttempt(current.number, start, receipt, err)
	if attempt.IsAltered = current.kind == kindAltered; err != nil && attempt.Outcome != checker.Conflict {
		g.recordError(err)
	}
	return attempt
}

// finishCallLocked completes the operation. It is not retried, so that every error of a default client is a failure.
func (s *shard) finishCallLocked(current operation, attempt checker.Attempt) {
	s.recordSendDelay(current, attempt.Start)
	if s.recordAttempt(current, attempt) {
		s.completeOperation(current, infiniteLatency)
	}
}

// ClientCounts sums client.Statistics over the public clients that append.
type ClientCounts struct {
	HedgeCount int64 `json:"hedge_count"`
	MoveCount  int64 `json:"move_count"`
	RetryCount int64 `json:"retry_count"`
	DialCount  int64 `json:"dial_count"`
}

// SumClientCounts covers the time since Start.
func (g *Generator) SumClientCounts() (sum ClientCounts) {
	for _, s := range g.shards {
		for _, current := range s.producers {
			if current.client != nil {
				statistics := current.client.GetStatistics()
				sum.HedgeCount += statistics.HedgeCount
				sum.MoveCount += statistics.MoveCount
				sum.RetryCount += statistics.RetryCount
				sum.DialCount += statistics.DialCount
			}
		}
	}
	return sum
}
