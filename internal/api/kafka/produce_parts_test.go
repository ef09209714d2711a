package kafkaapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const smallClientBytes, widePartitionCount = 1 << 20, 12

// dialSmallServer connects to a member with smallClientBytes and the topic wide.
func dialSmallServer(t *testing.T, log *servicetest.Log) *testConn {
	config := newConfig(log)
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: smallClientBytes})
	_, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: "wide", PartitionCount: widePartitionCount})
	requireNoError(t, err)
	return dialNewServer(t, config)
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
