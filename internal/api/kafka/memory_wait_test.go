package kafkaapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// buildWideRequest has a batch of records with request IDs for each partition of the topic wide.
func buildWideRequest(producerID int64, recordCount, valueBytes int) *kmsg.ProduceRequest {
	body := &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 120_000, Topics: []kmsg.ProduceRequestTopic{{Topic: "wide"}}}
	for partition := range int32(widePartitionCount) {
		records := buildRecordsWithIDs(fmt.Sprint(producerID, "/", partition, "/"), recordCount, valueBytes)
		batch := testBatch{partition: partition, producerID: producerID}.buildRequest(records...)
		body.Topics[0].Partitions = append(body.Topics[0].Partitions, batch.Topics[0].Partitions...)
	}
	return body
}

func TestRequestsThatExceedTheMemoryTogetherWaitForEachOther(t *testing.T) {
	const producerCount = 8
	for name, size := range map[string]struct{ recordCount, valueBytes int }{"whole": {2, 9000}, "parts": {10, 9000}, "appends": {100, 400}} {
		t.Run(name, func(t *testing.T) {
			log, listener := servicetest.NewLog(), openListener(t)
			config := newSmallConfig(t, log)
			memory := config.Backend.Resources.ClientMemory
			memory.EvictionAge = time.Hour
			others := memory.NewReservation(func() {})
			if !others.Resize(memory.Limit * 7 / 8) {
				t.Fatal("the memory is not free")
			}
			startServer(t, listener, config)
			var conns []*testConn
			for producerID := range int64(producerCount) {
				conn := dialServer(t, listener.Addr().String())
				conns = append(conns, conn)
				go conn.Write(conn.encodeRequest(buildWideRequest(producerID, size.recordCount, size.valueBytes))) //nolint:errcheck // The read fails too.
			}
			for memory.CountRefusals() < producerCount {
				time.Sleep(time.Millisecond)
			}
			others.Release()
			for _, conn := range conns {
				for _, result := range conn.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).Topics[0].Partitions {
					requireCode(t, result.ErrorCode, nil)
				}
			}
			if count, expected := len(log.ListRequestIDs()), producerCount*widePartitionCount*size.recordCount; count != expected {
				t.Fatalf("the log has %d records, expected %d", count, expected)
			}
		})
	}
}

func TestWaitForMemoryEndsWithinTheTimeoutOfTheProduce(t *testing.T) {
	config := newSmallConfig(t, servicetest.NewLog())
	memory := config.Backend.Resources.ClientMemory
	memory.EvictionAge = time.Hour
	others := memory.NewReservation(func() {})
	defer others.Release()
	if !others.Resize(memory.Limit) {
		t.Fatal("the memory is not free")
	}
	body := buildWideRequest(0, 10, 9000)
	body.TimeoutMillis = 100
	for _, result := range dialNewServer(t, config).roundTrip(body).(*kmsg.ProduceResponse).Topics[0].Partitions {
		requireCode(t, result.ErrorCode, kerr.NotEnoughReplicas)
	}
}
