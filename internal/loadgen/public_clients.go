package loadgen

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/history"
)

// SlowAppendLatency is the latency above which Waits counts an append as slow.
const SlowAppendLatency = 100 * time.Millisecond

// publicClients sends Config.PublicClientRate through client.Client.Append with default settings.
// The shards have their own timeouts and choice of servers, so only these appends show what an
// application waits. The client retries by itself, so the record has one attempt for each call.
type publicClients struct {
	mutex    sync.Mutex
	attempts history.List[history.Attempt]
	samples  history.List[sample]
}

// Waits summarizes the latencies of the appends of public clients.
type Waits struct {
	// Worst is infinite if an append failed, and 0 if there was none.
	Worst                  Milliseconds
	AppendCount, SlowCount int
}

// startPublicClients starts at least one client for each server, with the mean rate of a producer at peak load or less.
func (g *Generator) startPublicClients() {
	homeServers := g.servers[:len(g.servers)-g.fallbackServerCount]
	clientCount := max(len(homeServers), g.config.PublicClientRate*PeakProducers/PeakRate)
	for index := range clientCount {
		g.senders.Go(func() {
			g.runPublicClient(homeServers[index%len(homeServers)].Address, float64(g.config.PublicClientRate)/float64(clientCount))
		})
	}
}

// runPublicClient starts each append at its Poisson arrival, whether or not earlier ones have returned.
func (g *Generator) runPublicClient(address string, rate float64) {
	connection := g.newClient(client.Config{Servers: []string{address}})
	defer connection.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	for arrival := g.startTime; ; {
		arrival = arrival.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if !g.sleepUntilArrival(arrival) {
			return
		}
		intendedTime := arrival
		calls.Go(func() { g.appendPublicly(connection, intendedTime) })
	}
}

// sleepUntilArrival returns false, and may return early, if the load ends before arrival.
func (g *Generator) sleepUntilArrival(arrival clock.Instant) bool {
	const maxSleepDuration = 100 * time.Millisecond
	for clock.Now() < min(arrival, g.getEndTime()) {
		time.Sleep(min(arrival.Sub(clock.Now()), maxSleepDuration))
	}
	return arrival < g.getEndTime()
}

func (g *Generator) appendPublicly(connection *client.Client, intendedTime clock.Instant) {
	ctx, cancel := context.WithTimeout(g.ctx, g.config.Timeout)
	defer cancel()
	number, start := g.allocateNumber(), clock.Now()
	receipt, err := connection.Append(ctx, g.workload.formatRequestID(number), g.workload.generateEvents(number, new(eventBuffer))...)
	attempt, latency := describeClientAttempt(number, start, receipt, err), infiniteLatency
	if err == nil {
		latency = attempt.End.Sub(intendedTime)
	}
	g.public.mutex.Lock()
	defer g.public.mutex.Unlock()
	g.public.attempts.Add(attempt)
	g.public.samples.Add(sample{intendedTime: intendedTime, latency: latency})
}

// MeasureWaits covers the appends of public clients whose intended send time is in [start, end).
func (t *Timeline) MeasureWaits(start, end time.Duration) (waits Waits) {
	for current := range t.publicSamples.All() {
		if elapsed := current.intendedTime.Sub(t.startTime); elapsed < start || elapsed >= end {
			continue
		}
		waits.Worst = max(waits.Worst, ToMilliseconds(current.latency))
		if waits.AppendCount++; current.latency > SlowAppendLatency {
			waits.SlowCount++
		}
	}
	return waits
}
