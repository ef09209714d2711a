package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// Partition 2 gets few records, and partition 3 only its first.
const denseTopic, densePartitionCount = "orders", 4

// denseModel has each partition's records by their dense offsets. It is computed from the events of the log.
type denseModel struct {
	partitions [densePartitionCount][]client.Record
	endOffset  client.Offset
}

func (m *denseModel) readLog(c kafkaCluster) {
	reader := connectToMember(c.t, c.GetMember("voter-1"))
	for {
		page, err := reader.Read(c.t.Context(), client.ReadRequest{From: m.endOffset})
		if requireNoError(c.t, err); len(page.Records) == 0 {
			return
		}
		for _, record := range page.Records {
			if m.endOffset++; record.Topic == denseTopic {
				index := record.GetPartition(densePartitionCount)
				m.partitions[index] = append(m.partitions[index], record)
			}
		}
	}
}

func (m *denseModel) countBefore(index int32, offset client.Offset) int64 {
	count, _ := slices.BinarySearchFunc(m.partitions[index], offset, func(record client.Record, offset client.Offset) int { return int(record.Offset - offset) })
	return int64(count)
}

func (m *denseModel) requireRecord(t testing.TB, source string, record *kgo.Record) {
	t.Helper()
	if stored := m.partitions[record.Partition]; record.Offset < 0 || record.Offset >= int64(len(stored)) || string(stored[record.Offset].Data) != string(record.Value) {
		t.Fatalf("%s has %q at offset %d of partition %d, and the log has it at %d", source, record.Value, record.Offset, record.Partition,
			slices.IndexFunc(stored, func(other client.Record) bool { return string(other.Data) == string(record.Value) }))
	}
}

// denseTrace has the records that each client has got, or has had acknowledged, in order.
type denseTrace struct {
	mutex    sync.Mutex
	bySource map[string][]*kgo.Record
}

const producerSource, tailSource, groupSource = "the producer", "the tail", "the group"

func (d *denseTrace) addRecords(source string, records ...*kgo.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bySource[source] = append(d.bySource[source], records...)
}

func (d *denseTrace) getRecords(source string) []*kgo.Record {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clip(d.bySource[source])
}

// waitForProgress waits until each client has more records.
func (d *denseTrace) waitForProgress(t testing.TB) {
	t.Helper()
	for _, source := range []string{producerSource, tailSource, groupSource} {
		expected := len(d.getRecords(source)) + 20
		waitUntil(t, func() error {
			if count := len(d.getRecords(source)); count < expected {
				return fmt.Errorf("%s has %d records, expected %d", source, count, expected)
			}
			return nil
		})
	}
}

// waitForConsumers waits until both have reached the ends of model.
func (d *denseTrace) waitForConsumers(t testing.TB, model *denseModel) {
	t.Helper()
	for _, source := range []string{tailSource, groupSource} {
		for index, stored := range model.partitions {
			waitUntil(t, func() error {
				if !slices.ContainsFunc(d.getRecords(source), func(record *kgo.Record) bool {
					return int(record.Partition) == index && int(record.Offset) >= len(stored)-1
				}) {
					return fmt.Errorf("%s has not reached offset %d of partition %d", source, len(stored)-1, index)
				}
				return nil
			})
		}
	}
}

// requireModel lets only the group repeat records, because its commits may fail.
func (d *denseTrace) requireModel(t testing.TB, model *denseModel) {
	unknownCount := 0
	for source, records := range d.bySource {
		var nextOffsets [densePartitionCount]int64
		for _, record := range records {
			if source == producerSource && record.Offset < 0 {
				unknownCount++
				continue
			}
			model.requireRecord(t, source, record)
			if next := nextOffsets[record.Partition]; source != producerSource && record.Offset > next || source == tailSource && record.Offset < next {
				t.Fatalf("%s got offset %d of partition %d, expected %d", source, record.Offset, record.Partition, next)
			}
			nextOffsets[record.Partition] = max(nextOffsets[record.Partition], record.Offset+1)
		}
		t.Logf("%s has %d records", source, len(records))
	}
	if count := len(d.bySource[producerSource]); unknownCount > count/2 {
		t.Errorf("%d of %d acknowledgements have no offset", unknownCount, count)
	}
}

func (c kafkaCluster) newDenseClient(options ...kgo.Opt) *kgo.Client {
	defaults := []kgo.Opt{
		kgo.ClientID(fmt.Sprint(c.GetClusterID(), "-", rand.Uint32())), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0),
		kgo.MetadataMinAge(kafkaInterval), kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }), kgo.FetchMaxWait(kafkaInterval),
		kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
	}
	return c.newFranzClient(append(defaults, options...)...)
}

func (d *denseTrace) runKafkaProducer(ctx context.Context, c kafkaCluster, producer *kgo.Client) {
	for number := 0; notify.Sleep(ctx, 10*time.Millisecond); {
		var records []*kgo.Record
		for range 1 + rand.N(5) {
			if number++; number%50 == 1 {
				records = append(records, &kgo.Record{Partition: 2, Value: fmt.Append(nil, "rare-", number)})
			}
			records = append(records, &kgo.Record{Partition: rand.Int32N(2), Value: fmt.Append(nil, "kafka-", number)})
		}
		if err := producer.ProduceSync(c.t.Context(), records...).FirstErr(); err != nil {
			c.t.Errorf("the producer failed: %v", err)
			return
		}
		d.addRecords(producerSource, records...)
	}
}

// runNativeProducer appends events of several partitions and topics at once. The model has those that are stored.
func runNativeProducer(ctx context.Context, producer *client.Client) {
	for number := 0; notify.Sleep(ctx, 10*time.Millisecond); number++ {
		events := make([]client.Event, 1+rand.N(5))
		for i := range events {
			events[i] = client.Event{Topic: []string{denseTopic, "scans"}[rand.N(2)], Data: fmt.Append(nil, "native-", number, "-", i)}
			for events[i].Key == nil || (&client.Record{Event: events[i]}).GetPartition(densePartitionCount) > 1 {
				events[i].Key = fmt.Append(nil, rand.Uint32())
			}
		}
		_, _ = producer.Append(ctx, fmt.Sprint("native-", number), events...)
	}
}

// pollConsumer reports only an error of a partition, such as OFFSET_OUT_OF_RANGE. The client retries the others.
func (d *denseTrace) pollConsumer(ctx context.Context, t testing.TB, source string, consumer *kgo.Client) {
	fetches := consumer.PollFetches(ctx)
	fetches.EachError(func(_ string, _ int32, err error) {
		if errors.Is(err, kerr.OffsetOutOfRange) {
			t.Errorf("%s got %v", source, err)
		}
	})
	d.addRecords(source, fetches.Records()...)
}

// runGroupConsumers starts a new consumer after every few commits, so that it resumes from the group's cursors.
func (d *denseTrace) runGroupConsumers(ctx context.Context, c kafkaCluster) {
	for ctx.Err() == nil {
		consumer := c.newDenseClient(kgo.ConsumeTopics(denseTopic), kgo.ConsumerGroup(kafkaGroup), kgo.InstanceID("worker"), kgo.DisableAutoCommit(), kgo.HeartbeatInterval(kafkaInterval))
		for range 30 {
			d.pollConsumer(ctx, c.t, groupSource, consumer)
			_ = consumer.CommitUncommittedOffsets(ctx) // The next consumer then repeats records.
		}
		consumer.Close()
	}
}

// requestUntilAnswered sends request to one member, until getCode of its response is no retriable error.
func requestUntilAnswered[Response kmsg.Response](t testing.TB, member kmsg.Requestor, request kmsg.Request, getCode func(Response) int16) (response Response) {
	t.Helper()
	waitUntil(t, func() error {
		received, err := member.Request(t.Context(), request)
		if err != nil {
			return err
		}
		if response = received.(Response); kerr.IsRetriable(kerr.ErrorForCode(getCode(response))) {
			return kerr.ErrorForCode(getCode(response))
		}
		return nil
	})
	return response
}

// requireOnEachMember checks the bounds of each partition in the log from logStart, and seeks to them, around them and between them.
func (m *denseModel) requireOnEachMember(c kafkaCluster, logStart client.Offset) {
	for _, member := range c.ListMembers() {
		if member.KafkaAddress == "" {
			continue
		}
		// That version has no redirect to a follower.
		broker := c.newDenseClient(kgo.SeedBrokers(member.KafkaAddress), kgo.MaxVersions(kversion.V2_1_0())).SeedBrokers()[0]
		for index := range int32(densePartitionCount) {
			start, end := m.countBefore(index, logStart), int64(len(m.partitions[index]))
			for timestamp, expected := range map[int64]int64{-2: start, -1: end} {
				requested := kmsg.NewListOffsetsRequestTopicPartition()
				requested.Partition, requested.Timestamp = index, timestamp
				request := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: denseTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{requested}}}}
				response := requestUntilAnswered(c.t, broker, request, func(response *kmsg.ListOffsetsResponse) int16 { return response.Topics[0].Partitions[0].ErrorCode })
				if result := response.Topics[0].Partitions[0]; result.Offset != expected {
					c.t.Fatalf("%s has %+v for timestamp %d, expected offset %d", member.Name, result, timestamp, expected)
				}
			}
			for _, offset := range []int64{end + 1, end, max(end-1, 0), start + rand.N(end-start+1), start + rand.N(end-start+1), start, max(start-1, 0), 0} {
				m.requireFetch(c.t, broker, index, offset, start)
			}
		}
	}
}

func (m *denseModel) requireFetch(t testing.TB, broker kmsg.Requestor, index int32, offset, start int64) {
	requested, end := kmsg.NewFetchRequestTopicPartition(), int64(len(m.partitions[index]))
	requested.Partition, requested.FetchOffset, requested.PartitionMaxBytes = index, offset, 1000
	request := &kmsg.FetchRequest{MaxBytes: 1000, Topics: []kmsg.FetchRequestTopic{{Topic: denseTopic, Partitions: []kmsg.FetchRequestTopicPartition{requested}}}}
	result := requestUntilAnswered(t, broker, request, func(response *kmsg.FetchResponse) int16 {
		result := response.Topics[0].Partitions[0]
		// A Fetch may end before its scan has found a record, and guesses the end without a leader.
		if result.ErrorCode == 0 && (len(result.RecordBatches) == 0 && offset < end || result.HighWatermark == end+1) {
			return kerr.RequestTimedOut.Code
		}
		return result.ErrorCode
	}).Topics[0].Partitions[0]
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Partition: index}, &result, kgo.DefaultDecompressor(), nil)
	if offset < start || offset > end {
		if !errors.Is(fetched.Err, kerr.OffsetOutOfRange) || result.LogStartOffset != start {
			t.Fatalf("the fetch from %d of partition %d got %+v, and the partition has %d to %d", offset, index, fetched, start, end)
		}
		return
	}
	if fetched.Err != nil || fetched.HighWatermark > end || offset < end && fetched.Records[0].Offset != offset {
		t.Fatalf("the fetch from %d of partition %d got %+v, and the partition has %d to %d", offset, index, fetched, start, end)
	}
	for _, record := range fetched.Records {
		m.requireRecord(t, "a seek", record)
	}
}

func (c kafkaCluster) fetchDenseCursor(group string, index int32) int64 {
	request := &kmsg.OffsetFetchRequest{Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: denseTopic, Partitions: []int32{index}}}}
	response := requestUntilAnswered(c.t, c.newDenseClient(), request, func(response *kmsg.OffsetFetchResponse) int16 { return response.ErrorCode })
	return response.Topics[0].Partitions[0].Offset
}

func TestKafkaDenseOffsetsMatchTheLogUnderFaults(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.GatewayCount = 2
	config.BasePort = reserveBasePort(t, config.CountMembers())
	cluster := connectToKafka(startPlannedCluster(t, config))
	cluster.topic = denseTopic
	creation := &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: denseTopic, NumPartitions: densePartitionCount, ReplicationFactor: -1}}}
	requestUntilAnswered(t, cluster.newDenseClient(), creation, func(response *kmsg.CreateTopicsResponse) int16 { return response.Topics[0].ErrorCode })
	requireNoError(t, cluster.newDenseClient().ProduceSync(newWaitContext(t), &kgo.Record{Partition: 3, Value: []byte("only")}).FirstErr())

	trace, model := &denseTrace{bySource: map[string][]*kgo.Record{}}, new(denseModel)
	var producers, consumers sync.WaitGroup
	defer producers.Wait()
	defer consumers.Wait()
	producing, stopProducers := context.WithCancel(t.Context())
	defer stopProducers()
	consuming, stopConsumers := context.WithCancel(t.Context())
	defer stopConsumers()
	kafkaProducer, nativeProducer := cluster.newDenseClient(kgo.RecordDeliveryTimeout(2*waitTimeout)), connectToMember(t, cluster.GetMember("gateway-2"))
	tail := cluster.newDenseClient(kgo.ConsumeTopics(denseTopic), kgo.FetchMaxPartitionBytes(300))
	producers.Go(func() { trace.runKafkaProducer(producing, cluster, kafkaProducer) })
	producers.Go(func() { runNativeProducer(producing, nativeProducer) })
	consumers.Go(func() { trace.runGroupConsumers(consuming, cluster) })
	consumers.Go(func() {
		for consuming.Err() == nil {
			trace.pollConsumer(consuming, t, tailSource, tail)
		}
	})
	injectFault := func(fault func(...string) error, names ...string) {
		trace.waitForProgress(t)
		if names == nil {
			leader, _ := cluster.findLeader()
			names = []string{leader}
		}
		requireNoError(t, fault(names...))
		cluster.waitUntilReady()
	}
	injectFault(cluster.Restart)
	injectFault(cluster.Restart, "gateway-1", "gateway-2")
	injectFault(cluster.Wipe)

	// The trim passes the cursor of one stopped group, and the others are moved through the native protocol.
	logStart := cluster.appendKeyedEvent("kept")
	trace.waitForProgress(t)
	model.readLog(cluster)
	trace.waitForConsumers(t, model)
	movedOffset := max(model.endOffset-5, logStart)
	for name, offset := range map[string]client.Offset{"moved@orders:0": movedOffset, "passed@orders:0": model.partitions[0][1].Offset, "moved@orders:3": 1} {
		_, err := cluster.native.SaveCursor(t.Context(), name, offset)
		requireNoError(t, err)
	}
	for index := range densePartitionCount {
		waitUntil(t, func() error {
			_, err := cluster.native.GetCursor(t.Context(), fmt.Sprint(kafkaGroup, "@orders:", index))
			return err
		})
	}
	waitUntil(t, func() error {
		result := cluster.runTrim("--before", fmt.Sprint(logStart), "--pass-cursor", "passed")
		if len(result.BlockingCursors) > 0 {
			return fmt.Errorf("the trim stops at %+v", result.BlockingCursors)
		}
		logStart = result.StartOffset
		return nil
	})
	injectFault(cluster.Restart, "follower-1")
	cluster.waitForStatus(hasArchived(cluster.appendFiller(windowEventCount)))
	injectFault(cluster.Restart, cluster.ListMembers().ListNames()...)
	trace.waitForProgress(t)
	stopProducers()
	producers.Wait()
	// An append of the native producer that was in flight cannot follow this restart.
	cluster.restartAll()
	model.readLog(cluster)
	trace.waitForConsumers(t, model)
	stopConsumers()
	consumers.Wait()
	trace.requireModel(t, model)
	requireStoredOffsets := func() {
		model.requireOnEachMember(cluster, logStart)
		actual := []int64{cluster.fetchDenseCursor("moved", 0), cluster.fetchDenseCursor("moved", 3), cluster.fetchDenseCursor("passed", 0)}
		if expected := model.countBefore(0, movedOffset); actual[0] != expected || actual[1] != 1 || actual[2] < 0 || actual[2] > 1 {
			t.Fatalf("the cursors have the offsets %v, expected %d, 1, and 0 or 1", actual, expected)
		}
	}
	requireStoredOffsets()

	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	clusterID := cluster.GetClusterID()
	cluster.loseAllDisks()
	startRestore(t, config, "--cluster-id", clusterID).waitForExit(0, "The archive ends at offset")
	cluster = connectToKafka(startPlannedCluster(t, config))
	requireStoredOffsets()
	next := &kgo.Record{Topic: denseTopic, Partition: 2}
	if err := cluster.newDenseClient().ProduceSync(newWaitContext(t), next).FirstErr(); err != nil || next.Offset >= 0 && next.Offset != int64(len(model.partitions[2])) {
		t.Errorf("the restored cluster stored offset %d with error %v, expected offset %d", next.Offset, err, len(model.partitions[2]))
	}
}
