package kafkaapi

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// newGapConfig finds the batch before a gap, as a leader does.
func newGapConfig(log *servicetest.Log) Config {
	config := newConfig(log)
	config.Backend.RequestFinder = requestFinderFunc(func(ctx context.Context, requestID string) (event.Receipt, error) {
		next, isEpoch := event.ParseKafkaEpoch(requestID)
		page, _ := log.Read(ctx, service.ReadRequest{Limit: 100})
		lastID, lastEnd := "", int64(0)
		for record, err := range page.Records() {
			if stored, isBatch := event.ParseKafkaSequences(record.RequestID, 0); err == nil && isBatch && stored.ProducerKey == next.ProducerKey {
				lastID, lastEnd = record.RequestID, stored.End
			}
		}
		if isEpoch && lastID != "" && lastEnd < next.First {
			requestID = lastID
		}
		return log.FindRequest(ctx, requestID)
	})
	return config
}

func dialAsLibrdkafka(t *testing.T, config Config) *testConn {
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: "librdkafka"})
	return conn
}

// wrong-3021 and wrong-3122.
func TestRenumberedRecordIsNotStoredAgain(t *testing.T) {
	log := servicetest.NewLog()
	config := newGapConfig(log)
	broken := dialAsLibrdkafka(t, config)
	for index := range maxInflightBatches {
		broken.sendBatch(testBatch{sequence: int32(2 * index)}, fmt.Sprint("a", index), fmt.Sprint("b", index)).expectOffset(int64(2 * index))
	}
	conn := dialAsLibrdkafka(t, config)
	for index, values := range [][]string{{"a0", "b0"}, {"b2", "a3"}, {"b4", "new"}} {
		conn.sendBatch(testBatch{epoch: int16(1 + index)}, values...).expectProduceError(kerr.UnknownServerError)
	}
	conn.sendBatch(testBatch{epoch: 4, unixMilli: 1}, "b4").expectOffset(10)
	// This connection has acknowledged the equal record, so the batch has a second one.
	conn.sendBatch(testBatch{epoch: 5, unixMilli: 1}, "b4").expectOffset(11)
}

func TestApplicationMayResendARenumberedRecord(t *testing.T) {
	config := newGapConfig(servicetest.NewLog())
	dialAsLibrdkafka(t, config).sendBatch(testBatch{}, "a").expectOffset(0)
	conn := dialAsLibrdkafka(t, config)
	conn.sendBatch(testBatch{epoch: 1}, "a").expectProduceError(kerr.UnknownServerError)
	conn.sendBatch(testBatch{epoch: 2}, "a").expectOffset(1)
}

// hang-3022.
func TestProducerContinuesAfterItsEpochsWrap(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		config := newGapConfig(servicetest.NewLog())
		conn, epochs := dialAsLibrdkafka(t, config), []int16{0, 10_000, 20_000, 30_000, kafkastate.LastEpoch}
		for index := range 3 * len(epochs) {
			if reconnects {
				conn = dialAsLibrdkafka(t, config)
			}
			conn.sendBatch(testBatch{epoch: epochs[index%len(epochs)]}, fmt.Sprint(index)).expectOffset(int64(index))
		}
		dialAsLibrdkafka(t, config).sendBatch(testBatch{}, fmt.Sprint(3*len(epochs)-1)).expectProduceError(kerr.UnknownServerError)
		dialAsLibrdkafka(t, config).sendBatch(testBatch{epoch: kafkastate.LastEpoch, sequence: 1}, "delayed").expectProduceError(kerr.InvalidProducerEpoch)
	}
}

// wrong-2102 and hang-3023.
func TestClientWithoutASoftwareNameContinuesAfterATrimWithoutAnError(t *testing.T) {
	log := servicetest.NewLog()
	config := newGapConfig(log)
	config.Backend.GetLogStart = func() event.LogPosition { return event.LogPosition{EndOffset: 7} }
	dialNewServer(t, config).sendBatch(testBatch{sequence: 5}, "a").expectOffset(0)
	delayed := dialNewServer(t, config)
	delayed.sendBatch(testBatch{sequence: 5}, "a").expectOffset(0)
	delayed.sendBatch(testBatch{sequence: 4}, "abandoned").expectProduceError(kerr.InvalidProducerEpoch)
	// The leader knows that no trim has removed the predecessor.
	dialNewServer(t, config).sendBatch(testBatch{sequence: 7}, "c").expectProduceError(kerr.OutOfOrderSequenceNumber)
	requireValues(t, log, "a")
}

func TestProduceThatHasWaitedDuringAPauseIsRefusedUnlessAnEntryCanFenceIt(t *testing.T) {
	const timeout = 30 * time.Second
	for _, test := range []struct {
		pause, arrivalDelay       time.Duration
		quirks                    quirkSet
		acks                      int16
		isSplitDelayed, isRefused bool
	}{
		{timeout, 0, quirkRebuildsRetries, -1, true, true},
		{timeout, 0, quirkRebuildsRetries, 0, false, false},
		{timeout, 0, 0, -1, false, false},
		{timeout, pauseRefusalDuration, quirkRebuildsRetries, -1, false, false},
		{timeout - time.Second, 0, quirkRebuildsRetries, -1, true, false},
		{minClientTimeout, 0, quirkRebuildsRetries, -1, true, false},
		{2 * minPauseDuration, 0, quirkRebuildsRetries, -1, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &connection{server: &server{}}
			c.pauses.runTime = time.Now().Add(-test.pause)
			received := &request{arrivalTime: time.Now().Add(test.arrivalDelay), quirks: test.quirks}
			isSplitDelayed, err := c.checkPausedProduce(received, &produceRequest{acks: test.acks, timeout: timeout})
			if isSplitDelayed != test.isSplitDelayed || (err != nil) != test.isRefused {
				t.Fatalf("checkPausedProduce returned %t and %v for %+v", isSplitDelayed, err, test)
			}
			if test.isRefused {
				requireCode(t, produceErrors.getCode(err), kerr.NotLeaderForPartition)
			}
		})
	}
}
