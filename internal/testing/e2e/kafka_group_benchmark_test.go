package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
)

// replayedTopic is the part of a log that BenchmarkKafkaGroupReplay reads: nine of each ten events.
type replayedTopic struct {
	kafkaCluster
	// values repeat throughout the log.
	values      [][]byte
	recordCount int64
}

func (r *replayedTopic) fillLog(eventCount int) {
	producer, keys := r.native.NewProducer(client.ProducerConfig{}), mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.1, 1000, 1<<20)
	var unanswered sync.WaitGroup
	unanswered.Add(eventCount)
	for offset := range eventCount {
		stored := client.Event{Topic: "payments", Key: fmt.Append(nil, "parcel-", keys.Uint64()), Data: r.values[offset%len(r.values)]}
		if offset%10 > 0 {
			stored.Topic, r.recordCount = kafkaTopic, r.recordCount+1
		}
		requireNoError(r.t, producer.Append(r.t.Context(), fmt.Sprint("scan/", offset), func(_ client.Receipt, err error) {
			defer unanswered.Done()
			if err != nil {
				r.t.Error(err)
			}
		}, stored))
	}
	unanswered.Wait()
}

// startWorkers returns the consumers of a new, stable group, which have fetched nothing.
func (r *replayedTopic) startWorkers(workerCount int) (workers []*kgo.Client) {
	for range workerCount {
		worker := r.newFranzClient(kgo.ClientID(rand.Text()), kgo.ConsumerGroup(kafkaGroup), kgo.DisableAutoCommit(), kgo.Balancers(kgo.RangeBalancer()), kgo.HeartbeatInterval(kafkaInterval))
		worker.PauseFetchTopics(kafkaTopic)
		worker.AddConsumeTopics(kafkaTopic)
		workers = append(workers, worker)
	}
	r.waitForGroupSize(workerCount)
	return workers
}

// replay checks each record's value, and that each partition's offsets ascend.
func (r *replayedTopic) replay(workers []*kgo.Client, process func(value []byte) error) {
	ctx, cancel := context.WithCancel(newWaitContext(r.t))
	defer cancel()
	var readCount atomic.Int64
	var polling sync.WaitGroup
	for _, worker := range workers {
		polling.Go(func() {
			defer cancel()
			worker.ResumeFetchTopics(kafkaTopic)
			for nextOffsets := map[int32]int64{}; ctx.Err() == nil && readCount.Load() < r.recordCount; {
				fetches := worker.PollFetches(ctx)
				for record := range fetches.RecordsAll() {
					isExpected := record.Offset >= nextOffsets[record.Partition] && record.Offset%10 > 0 && bytes.Equal(record.Value, r.values[int(record.Offset)%len(r.values)])
					if nextOffsets[record.Partition] = record.Offset + 1; !isExpected || process(record.Value) != nil {
						r.t.Errorf("the record at offset %d is wrong", record.Offset)
						return
					}
				}
				readCount.Add(int64(fetches.NumRecords()))
			}
		})
	}
	if polling.Wait(); readCount.Load() != r.recordCount {
		r.t.Fatalf("the group read %d records, expected %d", readCount.Load(), r.recordCount)
	}
}

// BenchmarkKafkaGroupReplay has groups of franz-go consumers read a topic of 12 partitions with uneven keys.
// The workers either decode each value as JSON, or only compare it.
func BenchmarkKafkaGroupReplay(b *testing.B) {
	topic := &replayedTopic{kafkaCluster: connectToKafka(startCluster(b)), values: generateMixedEvents(200_000)}
	topic.fillLog(2_000_000)
	for _, work := range []struct {
		name    string
		process func([]byte) error
	}{{"decode", func(value []byte) error { return json.Unmarshal(value, new(struct{ Status string })) }}, {"compare", func([]byte) error { return nil }}} {
		for _, workerCount := range []int{1, 4} {
			b.Run(fmt.Sprint(work.name, "/workers=", workerCount), func(b *testing.B) {
				for topic.t = b; b.Loop(); {
					b.StopTimer()
					workers := topic.startWorkers(workerCount)
					b.StartTimer()
					topic.replay(workers, work.process)
					b.StopTimer()
					for _, worker := range workers {
						worker.Close()
					}
					b.StartTimer()
				}
				b.ReportMetric(float64(b.N)*float64(topic.recordCount)/b.Elapsed().Seconds(), "records/s")
			})
		}
	}
}
