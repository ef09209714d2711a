package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	// Neighbours use the first backlogEventCount events. The log has 30% more, so that these leave the local window.
	backlogEventCount = 1_000_000
	// quietRate is the appends a second of the producer whose latency is measured.
	quietRate = 3000
)

// backlogCluster has two gateways. Neighbours use gateway-1, and the quiet producer gateway-2.
type backlogCluster struct {
	kafkaCluster
	events [][]byte
	// eventCount counts what the neighbour has sent or read.
	eventCount atomic.Int64
}

func startBacklogCluster(b *testing.B, voterThreadCount int, hasArchive bool) *backlogCluster {
	flags := []string{"--threads", fmt.Sprint(voterThreadCount), "--index-memory", "8MiB", "--tail-size", "8MiB"}
	if hasArchive {
		flags = append(flags, "--archive", b.TempDir(), "--local-window", "16MiB", "--archive-interval", "500ms")
	}
	config := planCluster(b, localcluster.Config{VoterCount: 5, GatewayCount: 2, WrapCommand: func(member localcluster.Member) []string {
		if member.Role == service.RoleVoter {
			return append(member.Command, flags...)
		}
		return member.Command
	}})
	c := &backlogCluster{kafkaCluster: connectToKafka(startPlannedCluster(b, config)), events: loadgen.GenerateEventData(4*quietRate, 500)}
	producer := connectToMember(b, c.GetMember("gateway-1")).NewProducer(client.ProducerConfig{})
	for index := range backlogEventCount * 13 / 10 {
		requireNoError(b, c.sendOldEvent(b.Context(), producer, index))
	}
	requireNoError(b, producer.Close(b.Context()))
	waitUntil(b, func() error {
		status, err := c.WaitForLeader(b.Context())
		if err == nil && hasArchive && status.Archive.LocalStartOffset < backlogEventCount {
			return fmt.Errorf("the leader still stores offset %d", status.Archive.LocalStartOffset)
		}
		return err
	})
	return c
}

func (c *backlogCluster) sendOldEvent(ctx context.Context, producer *client.Producer, index int) error {
	const hashMultiplier = 0x9E3779B97F4A7C15
	return producer.Append(ctx, fmt.Sprintf("%016x", uint64(index)*hashMultiplier), func(receipt client.Receipt, err error) {
		if err == nil && int(receipt.Offset) != index {
			err = fmt.Errorf("event %d has offset %d", index, receipt.Offset)
		}
		c.recordResult(ctx, 1, err)
	}, client.Event{Data: c.events[index%len(c.events)]})
}

func (c *backlogCluster) recordResult(ctx context.Context, eventCount int, err error) {
	if err == nil {
		c.eventCount.Add(int64(eventCount))
	} else if ctx.Err() == nil && !c.t.Failed() {
		c.t.Error(err)
	}
}

func (c *backlogCluster) resendEvents(ctx context.Context, selectIndex func(sentCount int) int) {
	connection := connectToMember(c.t, c.GetMember("gateway-1"))
	defer connection.Close()
	producer := connection.NewProducer(client.ProducerConfig{})
	for sentCount := 0; ctx.Err() == nil; sentCount++ {
		c.recordResult(ctx, 0, c.sendOldEvent(ctx, producer, selectIndex(sentCount)%backlogEventCount))
	}
}

func (c *backlogCluster) resendInRandomOrder(ctx context.Context, workerIndex int) {
	order := mathrand.Perm(backlogEventCount / 10)
	c.resendEvents(ctx, func(sentCount int) int { return order[sentCount%len(order)]*10 + workerIndex })
}

func (c *backlogCluster) resendEveryHundredth(ctx context.Context, workerIndex int) {
	c.resendEvents(ctx, func(sentCount int) int { return sentCount*100 + workerIndex*7 })
}

func (c *backlogCluster) scanOnLeader(ctx context.Context, _ int) {
	leader, _ := c.findLeader()
	for reader := connectToMember(c.t, c.GetMember(leader)); ctx.Err() == nil; {
		from := mathrand.N[client.Offset](backlogEventCount)
		page, err := reader.Read(ctx, client.ReadRequest{From: from, Filter: client.Filter{KeyPrefix: []byte("absent")}})
		c.recordResult(ctx, int(page.NextOffset-from), err)
	}
}

func (c *backlogCluster) consumeWithKafka(ctx context.Context, _ int) {
	for ctx.Err() == nil {
		consumer := c.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic))
		for readCount := 0; readCount < backlogEventCount && ctx.Err() == nil; {
			fetches := consumer.PollFetches(ctx)
			readCount += fetches.NumRecords()
			c.recordResult(ctx, fetches.NumRecords(), fetches.Err())
		}
		consumer.Close()
	}
}

func (c *backlogCluster) produceWithKafka(ctx context.Context, _ int) {
	producer := c.newFranzClient()
	defer producer.Close()
	for index := 0; ctx.Err() == nil; index++ {
		producer.Produce(ctx, kgo.SliceRecord(c.events[index%len(c.events)]), func(_ *kgo.Record, err error) { c.recordResult(ctx, 1, err) })
	}
}

// measureQuietProducer returns the p99 in ms of the first half second, and of the 3.5 s after it.
func (c *backlogCluster) measureQuietProducer(b *testing.B) (onsetP99, steadyP99 float64) {
	producer := connectToMember(b, c.GetMember("gateway-2"))
	_, latencies := sendAtRate(b, []sendFunc{func(data []byte, done func(client.Offset, error)) {
		go func() {
			receipt, err := producer.Append(b.Context(), rand.Text(), client.Event{Data: data})
			done(receipt.Offset, err)
		}()
	}}, c.events, quietRate)
	computeP99 := func(samples []time.Duration) float64 {
		slices.Sort(samples)
		return samples[len(samples)*99/100].Seconds() * 1000
	}
	return computeP99(latencies[:quietRate/2]), computeP99(latencies[quietRate/2:])
}

// runNeighbour reports the rate of workerCount goroutines that call work during measure.
func (c *backlogCluster) runNeighbour(b *testing.B, workerCount int, work func(context.Context, int), measure func()) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	startTime, startCount := time.Now(), c.eventCount.Load()
	for workerIndex := range workerCount {
		workers.Go(func() { work(ctx, workerIndex) })
	}
	measure()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(c.eventCount.Load()-startCount)/time.Since(startTime).Seconds(), "events/s")
}

func (c *backlogCluster) compareLatency(workerCount int, work func(context.Context, int)) func(*testing.B) {
	return func(b *testing.B) {
		_, controlP99 := c.measureQuietProducer(b)
		c.runNeighbour(b, workerCount, work, func() {
			onsetP99, steadyP99 := c.measureQuietProducer(b)
			b.ReportMetric(controlP99, "control-p99-ms")
			b.ReportMetric(onsetP99, "onset-p99-ms")
			b.ReportMetric(steadyP99, "p99-ms")
		})
	}
}

func (c *backlogCluster) measureResendsAlone(b *testing.B) {
	time.Sleep(time.Second) // The log counts as idle after that.
	c.runNeighbour(b, 10, c.resendInRandomOrder, func() { time.Sleep(3 * time.Second) })
}

// BenchmarkBacklogNeighbour measures a producer's p99 beside one client that resends, scans or
// uploads a backlog. Run it with -benchtime 1x.
func BenchmarkBacklogNeighbour(b *testing.B) {
	b.Run("local", func(b *testing.B) {
		c := startBacklogCluster(b, 2, false)
		b.Run("resends-alone", c.measureResendsAlone)
		b.Run("scans", c.compareLatency(16, c.scanOnLeader))
		b.Run("resends", c.compareLatency(10, c.resendInRandomOrder))
		b.Run("kafka-consumer", c.compareLatency(1, c.consumeWithKafka))
	})
	b.Run("appends", compareAppendingNeighbours())
	b.Run("appends-small-window", compareAppendingNeighbours("--client-window", "128KiB"))
	b.Run("archived", func(b *testing.B) {
		c := startBacklogCluster(b, 2, true)
		b.Run("resends", c.compareLatency(10, c.resendEveryHundredth))
	})
	b.Run("local-8-threads", func(b *testing.B) {
		c := startBacklogCluster(b, 8, false)
		b.Run("resends-alone", c.measureResendsAlone)
		b.Run("resends", c.compareLatency(10, c.resendInRandomOrder))
	})
	b.Run("archived-8-threads", func(b *testing.B) {
		c := startBacklogCluster(b, 8, true)
		b.Run("resends", c.compareLatency(10, c.resendEveryHundredth))
	})
}
