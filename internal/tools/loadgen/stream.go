package loadgen

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// stream appends in order through the Go client's Producer. The client retries by itself, so
// the record has one attempt for each call.
type stream struct {
	generator    *Generator
	attempts     checker.List[checker.Attempt]
	predecessors map[checker.AppendNumber]checker.AppendNumber
}

func (g *Generator) startStreams() {
	for range streamCount {
		started := &stream{generator: g, predecessors: map[checker.AppendNumber]checker.AppendNumber{}}
		g.streams = append(g.streams, started)
		g.senders.Go(func() {
			for clock.Now() < g.getEndTime() {
				started.runProducer()
			}
		})
	}
}

// runProducer sends one chain of appends, until the load ends or the producer fails.
func (s *stream) runProducer() {
	g := s.generator
	servers := []string{g.servers[rand.IntN(len(g.servers))].Address}
	connection := g.newClient(client.Config{Servers: servers, Timeout: g.config.Timeout})
	defer connection.Close()
	producer := connection.NewProducer(client.ProducerConfig{})
	// Close flushes, and the callbacks record whatever fails.
	defer func() { _ = producer.Close(context.Background()) }()
	var buffer eventBuffer
	var previous checker.AppendNumber
	for count := 0; clock.Now() < g.getEndTime(); count++ {
		if count%burstLength == 0 {
			time.Sleep(burstInterval)
		}
		number, start := g.allocateNumber(), clock.Now()
		callback := func(receipt client.Receipt, err error) {
			s.attempts.Add(describeClientAttempt(number, start, receipt, err))
		}
		if producer.Append(g.ctx, g.workload.formatRequestID(number), callback, clientconvert.ExportEvents(g.workload.generateEvents(number, &buffer))...) != nil {
			return
		}
		if count > 0 {
			s.predecessors[number] = previous
		}
		previous = number
	}
}

// newClient adds the credentials and the cluster ID to config, whose servers must be members.
func (g *Generator) newClient(config client.Config) *client.Client {
	if config.Credentials = g.config.Credentials; !g.config.ClusterID.IsZero() {
		config.ClusterID = g.config.ClusterID.String()
	}
	connection, err := client.New(config)
	if err != nil {
		panic(err) // Start has checked the credentials.
	}
	return connection
}

// describeClientAttempt describes a call of the Go client that has just returned.
func describeClientAttempt(number checker.AppendNumber, start clock.Instant, receipt client.Receipt, err error) checker.Attempt {
	return checker.Attempt{
		Start: start, End: clock.Now(), Append: number, Outcome: classifyClientOutcome(err),
		Offset: receipt.Offset, EventCount: uint16(receipt.Count), IsDuplicate: receipt.Duplicate,
	}
}

func classifyClientOutcome(err error) checker.Outcome {
	switch {
	case err == nil:
		return checker.Acknowledged
	case errors.Is(err, client.ErrRequestIDConflict):
		return checker.Conflict
	case errors.Is(err, client.ErrRefused):
		return checker.Refused
	default:
		return checker.Unanswered
	}
}
