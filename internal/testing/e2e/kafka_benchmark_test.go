package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/client"
	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// generateMixedEvents returns distinct JSON events of 200 to 2,000 bytes, 520 on average.
func generateMixedEvents(count int) [][]byte {
	events := slices.Concat(loadgen.GenerateEventData(count*4/10, 200), loadgen.GenerateEventData(count/2, 480), loadgen.GenerateEventData(count/10, 2000))
	mathrand.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	// Contiguous events keep cache misses out of the consumer's comparison.
	contiguous := bytes.NewBuffer(bytes.Join(events, nil))
	for i := range events {
		events[i] = contiguous.Next(len(events[i]))
	}
	return events
}

// sendFunc starts to store one event of an ordered producer.
type sendFunc func(data []byte, done func(client.Offset, error))

func newNativeSender(c kafkaCluster, index int) sendFunc {
	producer := connectToMember(c.t, c.GetMember(fmt.Sprint("gateway-", 1+index%2))).NewProducer(client.ProducerConfig{})
	idPrefix, sentCount, ctx := rand.Text(), 0, c.t.Context()
	return func(data []byte, done func(client.Offset, error)) {
		sentCount++
		callback := func(receipt client.Receipt, err error) { done(receipt.Offset, err) }
		if err := producer.Append(ctx, idPrefix+strconv.Itoa(sentCount), callback, client.Event{Data: data}); err != nil {
			done(0, err)
		}
	}
}

// newKeyedRecord spreads records over the partitions of kafkaTopic.
func newKeyedRecord(data []byte) *kgo.Record {
	return &kgo.Record{Topic: kafkaTopic, Key: strconv.AppendUint(nil, xxh3.Hash(data), 36), Value: data}
}

func newRecordWithRequestID(data []byte) *kgo.Record {
	record := newKeyedRecord(data)
	record.Headers = []kgo.RecordHeader{{Key: kafkarecord.RequestIDHeader, Value: record.Key}}
	return record
}

func (c kafkaCluster) startSenders(newSender func(kafkaCluster, int) sendFunc) (senders []sendFunc) {
	const producerCount = 8
	for index := range producerCount {
		senders = append(senders, newSender(c, index))
	}
	return senders
}

func configureFranzSender(newRecord func(data []byte) *kgo.Record, options ...kgo.Opt) func(kafkaCluster, int) sendFunc {
	return func(c kafkaCluster, index int) sendFunc {
		producer, ctx := c.newFranzClient(append(options, kgo.ClientID(fmt.Sprint("producer-", index)))...), c.t.Context()
		return func(data []byte, done func(client.Offset, error)) {
			producer.Produce(ctx, newRecord(data), func(record *kgo.Record, err error) { done(client.Offset(record.Offset), err) })
		}
	}
}

const unlimitedRate = 1e9

// sendAtRate returns each event's offset, and its latency from the time at which it was due.
func sendAtRate(b *testing.B, senders []sendFunc, events [][]byte, rate int) ([]client.Offset, []time.Duration) {
	offsets, latencies, start := make([]client.Offset, len(events)), make([]time.Duration, len(events)), time.Now()
	var unanswered sync.WaitGroup
	unanswered.Add(len(events))
	for first, send := range senders {
		unanswered.Go(func() {
			for i := first; i < len(events); i += len(senders) {
				dueTime := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(dueTime))
				send(events[i], func(offset client.Offset, err error) {
					defer unanswered.Done()
					if offsets[i], latencies[i] = offset, time.Since(dueTime); err != nil && !b.Failed() {
						b.Error(err)
					}
				})
			}
		})
	}
	unanswered.Wait()
	return offsets, latencies
}

func (c kafkaCluster) requireEventsAt(offsets []client.Offset, events [][]byte) {
	first, stored := slices.Min(offsets), make([][]byte, 0, len(events))
	for len(stored) < len(events) {
		page, err := c.native.Read(c.t.Context(), client.ReadRequest{From: first + client.Offset(len(stored)), Limit: 10_000, Consistency: client.ConsistencyLeader})
		if err != nil || int(page.EndOffset-first) != len(events) {
			c.t.Fatalf("the log has %d new events, expected %d; error %v", page.EndOffset-first, len(events), err)
		}
		for _, record := range page.Records {
			stored = append(stored, record.Data)
		}
	}
	for i, offset := range offsets {
		if !bytes.Equal(stored[offset-first], events[i]) {
			c.t.Fatalf("offset %d does not have event %d", offset, i)
		}
	}
}

// BenchmarkKafkaProduce has eight ordered producers send 70,000 events/s for 5 s through two gateways.
func BenchmarkKafkaProduce(b *testing.B) {
	const rate = 70_000
	cluster, events := connectToKafka(startCluster(b)), generateMixedEvents(5*rate)
	for _, variant := range []struct {
		name      string
		newSender func(kafkaCluster, int) sendFunc
	}{
		{"native", newNativeSender},
		{"franz-no-linger", configureFranzSender(kgo.SliceRecord, kgo.ProducerLinger(0))},
		{"franz-partitions", configureFranzSender(newKeyedRecord, kgo.ProducerLinger(0))},
		{"franz-defaults", configureFranzSender(kgo.SliceRecord)},
	} {
		b.Run(variant.name, func(b *testing.B) {
			cluster.t = b
			senders := cluster.startSenders(variant.newSender)
			sendAtRate(b, senders, events[:rate/4], rate)
			var allLatencies []time.Duration
			for b.Loop() {
				offsets, latencies := sendAtRate(b, senders, events, rate)
				b.StopTimer()
				allLatencies = append(allLatencies, latencies...)
				cluster.requireEventsAt(offsets, events)
				b.StartTimer()
			}
			slices.Sort(allLatencies)
			b.ReportMetric(float64(len(allLatencies))/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(allLatencies[len(allLatencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(allLatencies[len(allLatencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkKafkaRequestIDs sends 70,000 records/s with their own request IDs for 5 s, and then all again without a limit.
func BenchmarkKafkaRequestIDs(b *testing.B) {
	const rate = 70_000
	for b.Loop() {
		cluster, events := connectToKafka(startCluster(b)), generateMixedEvents(6*rate)
		senders := cluster.startSenders(configureFranzSender(newRecordWithRequestID, kgo.ProducerLinger(0)))
		sendAtRate(b, senders, events[:rate], rate)
		_, latencies := sendAtRate(b, senders, events[rate:], rate)
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		start := time.Now()
		sendAtRate(b, senders, events, unlimitedRate)
		b.ReportMetric(float64(len(events))/time.Since(start).Seconds(), "resends/s")
		if endOffset := cluster.appendGap(0); int(endOffset) != len(events) {
			b.Fatalf("the log has %d events, expected %d", endOffset, len(events))
		}
	}
}

// BenchmarkKafkaReplay has one franz-go consumer with default settings read and check 1 GB of event data.
func BenchmarkKafkaReplay(b *testing.B) {
	cluster, events, byteCount := connectToKafka(startCluster(b)), slices.Repeat(generateMixedEvents(200_000), 10), 0
	sendAtRate(b, []sendFunc{configureFranzSender(kgo.SliceRecord)(cluster, 0)}, events, unlimitedRate)
	for _, data := range events {
		byteCount += len(data)
	}
	b.SetBytes(int64(byteCount))
	for b.Loop() {
		consumer, ctx := cluster.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic)), newWaitContext(b)
		for next := 0; next < len(events); {
			fetches := consumer.PollFetches(ctx)
			requireNoError(b, fetches.Err())
			for record := range fetches.RecordsAll() {
				if int(record.Offset) != next || !bytes.Equal(record.Value, events[next]) {
					b.Fatalf("the record at offset %d is not event %d", record.Offset, next)
				}
				next++
			}
		}
		consumer.Close()
	}
}
