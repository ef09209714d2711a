package kafkaapi

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const smallClientBytes, widePartitionCount = 1 << 20, 12

// dialSmallServer connects to a member with smallClientBytes and the topic wide.
func dialSmallServer(t *testing.T, log *servicetest.Log) *testConn {
	return dialNewServer(t, newSmallConfig(t, log))
}

func newSmallConfig(t *testing.T, log *servicetest.Log) Config {
	config := newConfig(log)
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: smallClientBytes})
	_, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: "wide", PartitionCount: widePartitionCount})
	requireNoError(t, err)
	return config
}

func buildRecordsWithIDs(prefix string, recordCount, valueBytes int) (records []string) {
	for number := range recordCount {
		records = append(records, fmt.Sprint(prefix, number, "=", strings.Repeat("x", valueBytes)))
	}
	return records
}

func TestRequestThatExceedsTheMemoryIsStoredOnce(t *testing.T) {
	for name, size := range map[string]struct{ recordCount, valueBytes int }{"appends": {250, 1}, "encoded batches": {10, 10_000}} {
		t.Run(name, func(t *testing.T) {
			log := servicetest.NewLog()
			conn := dialSmallServer(t, log)
			for unixMilli := range int64(2) {
				body := &kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: "wide"}}}
				for partition := range int32(widePartitionCount) {
					batch := testBatch{partition: partition, unixMilli: unixMilli}.buildRequest(buildRecordsWithIDs(fmt.Sprint(partition, "/"), size.recordCount, size.valueBytes)...)
					body.Topics[0].Partitions = append(body.Topics[0].Partitions, batch.Topics[0].Partitions...)
				}
				results := conn.roundTrip(body).(*kmsg.ProduceResponse).Topics[0].Partitions
				for i, result := range results {
					if requireCode(t, result.ErrorCode, nil); result.Partition != int32(i) || result.BaseOffset != int64(i*size.recordCount) {
						t.Fatalf("result %d has partition %d and offset %d, expected offset %d", i, result.Partition, result.BaseOffset, i*size.recordCount)
					}
				}
				if storedCount := len(log.ListRequestIDs()); len(results) != widePartitionCount || storedCount != widePartitionCount*size.recordCount {
					t.Fatalf("the response has %d results and the log %d records, expected %d batches of %d", len(results), storedCount, widePartitionCount, size.recordCount)
				}
			}
		})
	}
}

func TestBatchThatExceedsTheMemoryGetsAFinalError(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialSmallServer(t, log)
	conn.sendBatch(testBatch{}, buildRecordsWithIDs("", smallClientBytes/appendOverheadBytes, 1)...).expectProduceError(kerr.MessageTooLarge)
	requireValues(t, log)
	conn.sendBatch(testBatch{}, buildRecordsWithIDs("", smallClientBytes/appendOverheadBytes/2, 1)...).expectOffset(0)
}

// A request that waits for memory while it holds its remaining batches can deadlock with others until its timeout.
func TestRequestInPartsDoesNotWaitForMemory(t *testing.T) {
	config := newSmallConfig(t, servicetest.NewLog())
	memory := config.Backend.Resources.ClientMemory
	memory.EvictionAge = time.Hour
	others := memory.NewReservation(func() {})
	defer others.Release()
	if !others.Resize(memory.Limit / 2) {
		t.Fatal("half of the memory is not free")
	}
	body := testBatch{topic: "wide"}.buildRequest(buildRecordsWithIDs("first/", 100, 1)...)
	second := testBatch{partition: 1}.buildRequest(buildRecordsWithIDs("second/", smallClientBytes/appendOverheadBytes/2, 1)...)
	body.Topics[0].Partitions, body.TimeoutMillis = append(body.Topics[0].Partitions, second.Topics[0].Partitions...), int32(transferTimeout.Milliseconds())
	conn := dialNewServer(t, config)
	requireNoError(t, conn.SetDeadline(time.Now().Add(transferTimeout/2)))
	results := conn.roundTrip(body).(*kmsg.ProduceResponse).Topics[0].Partitions
	requireCode(t, results[0].ErrorCode, nil)
	requireCode(t, results[1].ErrorCode, kerr.NotEnoughReplicas)
}

func TestLaterPartHasItsOwnDeadlineAndEpochCheck(t *testing.T) {
	const recordCount, currentPartition, fencedPartition = 500, 1, 2
	log := servicetest.NewLog()
	config := newSmallConfig(t, log)
	isStarted, isFenced := make(chan struct{}), make(chan struct{})
	var firstAppend sync.Once
	var partEndTime time.Time
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		firstAppend.Do(func() {
			close(isStarted)
			<-isFenced
			time.Sleep(minRenewalInterval)
			partEndTime = time.Now()
		})
		if strings.HasPrefix(request.RequestID, event.KafkaBatchIDPrefix) && deadline.Before(partEndTime.Add(service.DefaultTimeout)) {
			t.Errorf("the deadline of %s started before the end of the first part", request.RequestID)
		}
		log.Append(request, deadline, callback)
	})
	body := testBatch{topic: "wide"}.buildRequest(buildRecordsWithIDs("", recordCount, 1)...)
	for _, partition := range []int32{currentPartition, fencedPartition} {
		body.Topics[0].Partitions = append(body.Topics[0].Partitions, testBatch{partition: partition}.buildRequest("plain").Topics[0].Partitions...)
	}
	conn := dialNewServer(t, config)
	conn.sendRequest(body)
	<-isStarted
	fenced := kafkaproducer.NewIdentity("wide", fencedPartition, kafkaproducer.Header{}, nil)
	_, err := config.Store.LocateBatch(t.Context(), fenced.Key, kafkastate.BatchHeader{Epoch: 1})
	close(isFenced)
	requireNoError(t, err)
	results := conn.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).Topics[0].Partitions
	requireCode(t, results[currentPartition].ErrorCode, nil)
	requireCode(t, results[fencedPartition].ErrorCode, kerr.InvalidProducerEpoch)
}
