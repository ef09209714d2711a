package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// timedTopic has 11 busy partitions, and rareRecordCount records that are spread over the log in rarePartition.
type timedTopic struct {
	kafkaCluster
	values [][]byte
	// offsets has what the producer was told for each record of each partition, and valueIndexes their values.
	offsets      [rarePartition + 1][]int64
	valueIndexes [rarePartition + 1][]int
}

const rarePartition, rareRecordCount = 11, 20

func (r *timedTopic) produceRecords(recordCount int) {
	producer := r.newFranzClient(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.ProducerBatchMaxBytes(16<<10), kgo.MaxBufferedRecords(20_000))
	partitions := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 2, rarePartition-1)
	for number := range recordCount {
		record := &kgo.Record{Partition: int32(partitions.Uint64()), Value: r.values[number%len(r.values)]}
		if number%(recordCount/rareRecordCount) == 0 {
			record.Partition = rarePartition
		}
		producer.Produce(r.t.Context(), record, func(record *kgo.Record, err error) {
			if err != nil {
				r.t.Error(err)
			}
			r.offsets[record.Partition], r.valueIndexes[record.Partition] = append(r.offsets[record.Partition], record.Offset), append(r.valueIndexes[record.Partition], number%len(r.values))
		})
	}
	requireNoError(r.t, producer.Flush(r.t.Context()))
}

func (r *timedTopic) requireRecord(record *kgo.Record, position int) {
	if record.Offset != r.offsets[record.Partition][position] || string(record.Value) != string(r.values[r.valueIndexes[record.Partition][position]]) {
		r.t.Fatalf("record %d of partition %d has offset %d and the value %.40q", position, record.Partition, record.Offset, record.Value)
	}
}

func (r *timedTopic) consumePartitions(indexes ...int32) {
	starts, remainingCount := map[int32]kgo.Offset{}, 0
	for _, index := range indexes {
		starts[index], remainingCount = kgo.NewOffset().AtStart(), remainingCount+len(r.offsets[index])
	}
	consumer := r.newFranzClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{r.topic: starts}))
	defer consumer.Close()
	for positions := [rarePartition + 1]int{}; remainingCount > 0; {
		fetches := consumer.PollFetches(r.t.Context())
		requireNoError(r.t, fetches.Err())
		for record := range fetches.RecordsAll() {
			r.requireRecord(record, positions[record.Partition])
			positions[record.Partition], remainingCount = positions[record.Partition]+1, remainingCount-1
		}
	}
}

// timeSeeks returns the sorted durations of Fetches at a follower, each from another record of the partition.
func (r *timedTopic) timeSeeks(index int32) (durations []time.Duration) {
	broker := r.newFranzClient(kgo.SeedBrokers(r.GetMember("follower-1").KafkaAddress), kgo.MaxVersions(kversion.V2_1_0())).SeedBrokers()[0]
	_, err := broker.Request(r.t.Context(), kmsg.NewPtrApiVersionsRequest())
	requireNoError(r.t, err)
	for _, position := range rand.Perm(len(r.offsets[index]))[:rareRecordCount] {
		requested, startTime := kmsg.NewFetchRequestTopicPartition(), time.Now()
		requested.Partition, requested.FetchOffset, requested.PartitionMaxBytes = index, r.offsets[index][position], 1
		response, err := (&kmsg.FetchRequest{MaxBytes: 1, Topics: []kmsg.FetchRequestTopic{{Topic: r.topic, Partitions: []kmsg.FetchRequestTopicPartition{requested}}}}).RequestWith(r.t.Context(), broker)
		requireNoError(r.t, err)
		fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Partition: index}, &response.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
		requireNoError(r.t, fetched.Err)
		r.requireRecord(fetched.Records[0], position)
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	return durations
}

// timeSingleRecords returns the sorted durations of Produces of one record, of which each producer has one in flight.
func (r *timedTopic) timeSingleRecords(producerCount, recordCount int) []time.Duration {
	var producers sync.WaitGroup
	durations := make([]time.Duration, producerCount*recordCount)
	for own := range slices.Chunk(durations, recordCount) {
		producer := r.newFranzClient(kgo.ProducerLinger(0), kgo.ClientID(fmt.Sprint(rand.Uint32())))
		producers.Go(func() {
			for i := range own {
				startTime := time.Now()
				if err := producer.ProduceSync(r.t.Context(), &kgo.Record{Value: r.values[i]}).FirstErr(); err != nil {
					r.t.Error(err)
				}
				own[i] = time.Since(startTime)
			}
		})
	}
	producers.Wait()
	slices.Sort(durations)
	return durations
}

// BenchmarkKafkaDenseOffsets runs the same clients on a topic with the log's offsets and on one with dense offsets, each in a cluster of its own.
func BenchmarkKafkaDenseOffsets(b *testing.B) {
	values := generateMixedEvents(20_000)
	for _, recordCount := range []int{20_000, 2_000_000} {
		for _, isDense := range []bool{false, true} {
			b.Run(fmt.Sprint("records=", recordCount, "/dense=", isDense), func(b *testing.B) {
				config := planCluster(b, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2})
				topic := &timedTopic{kafkaCluster: connectToKafka(startPlannedCluster(b, config)), values: values}
				topic.topic = denseTopic
				_, err := topic.native.CreateTopicWithOptions(b.Context(), client.Topic{Name: denseTopic, HasDenseOffsets: isDense})
				requireNoError(b, err)
				measureSeconds := func(action func()) float64 {
					startTime := time.Now()
					action()
					return time.Since(startTime).Seconds()
				}
				reportDurations := func(name string, durations []time.Duration, tailName string, tailIndex int) {
					b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-median-ms")
					b.ReportMetric(durations[tailIndex].Seconds()*1000, name+"-"+tailName+"-ms")
				}
				b.ReportMetric(float64(recordCount)/measureSeconds(func() { topic.produceRecords(recordCount) }), "produced/s")
				reportDurations("rare-seek", topic.timeSeeks(rarePartition), "max", rareRecordCount-1)
				reportDurations("busy-seek", topic.timeSeeks(0), "max", rareRecordCount-1)
				b.ReportMetric(float64(recordCount)/measureSeconds(func() { topic.consumePartitions(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, rarePartition) }), "consumed/s")
				b.ReportMetric(1000*measureSeconds(func() { topic.consumePartitions(rarePartition) }), "rare-replay-ms")
				reportDurations("1-producer", topic.timeSingleRecords(1, 1000), "p99", 990)
				reportDurations("64-producers", topic.timeSingleRecords(64, 500), "p99", 64*495)
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
