package kafkaapi

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestSuccessorOfAReusedSequenceIsRefusedOnEveryGateway(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	dialNewServer(t, config).sendBatch(testBatch{}, "a").expectOffset(0)
	dialNewServer(t, config).sendBatch(testBatch{}, "b").expectProduceError(kerr.OutOfOrderSequenceNumber)
	for range 2 {
		dialNewServer(t, config).sendBatch(testBatch{sequence: 1}, "c").expectProduceError(kerr.OutOfOrderSequenceNumber)
	}
	// Once the stored batch is acknowledged again, the next sequence is its successor's.
	dialNewServer(t, config).sendBatch(testBatch{unixMilli: 1}, "a").expectOffset(0)
	dialNewServer(t, config).sendBatch(testBatch{sequence: 1}, "d").expectOffset(1)
	requireValues(t, log, "a", "d")
}

func TestBatchThatOverlapsAStoredOneIsRefusedOnEveryGateway(t *testing.T) {
	for _, counts := range [][2]int{{1, 2}, {2, 1}, {64, 1}, {65, 1}, {1000, 3}, {3, 1000}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			config, stored := newConfig(servicetest.NewLog()), make([]string, counts[0])
			conn := dialNewServer(t, config).sendBatch(testBatch{}, "first").sendBatch(testBatch{sequence: 1}, stored...)
			conn.expectOffset(0)
			conn.expectOffset(1)
			for _, current := range []*testConn{conn, dialNewServer(t, config)} {
				current.sendBatch(testBatch{sequence: 1}, make([]string, counts[1])...).expectProduceError(kerr.OutOfOrderSequenceNumber)
				current.sendBatch(testBatch{sequence: 1}, stored...).expectOffset(1)
			}
			conn.sendBatch(testBatch{sequence: int32(1 + len(stored))}, make([]string, counts[1])...).expectOffset(int64(1 + len(stored)))
		})
	}
}

// committingState calls commit before each write, as the log commits earlier batches first.
type committingState struct {
	kafkastate.State
	commit func()
}

func (s committingState) WriteState(ctx context.Context, write service.StateWrite) (event.Index, error) {
	s.commit()
	return s.State.WriteState(ctx, write)
}

func TestBatchThatOverlapsAnUncommittedOneIsRefused(t *testing.T) {
	log := servicetest.NewLog()
	config, ordered := newConfig(log), make(chan event.Append, 2)
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, _ time.Time, callback service.AppendCallback) {
		ordered <- request
		callback(event.Receipt{}, problem.OutcomeUnknown)
	})
	config.Store.State = committingState{config.Store.State, func() {
		for range len(ordered) {
			log.CommitBatch(<-ordered)
		}
	}}
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{}, "a").expectProduceError(kerr.RequestTimedOut)
	conn.sendBatch(testBatch{}, "b", "c").expectProduceError(kerr.OutOfOrderSequenceNumber)
}

func TestOverlapThatOnlyTheLeaderFindsGetsASequenceError(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.RequestIDConflict)
	})
	dialNewServer(t, config).sendBatch(testBatch{}, "a").expectProduceError(kerr.OutOfOrderSequenceNumber)
}

func TestClientWithASoftwareNameCausesNoOverlapLookups(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.RequestFinder = requestFinderFunc(func(_ context.Context, requestID string) (event.Receipt, error) {
		t.Errorf("the gateway looked up %q", requestID)
		return event.Receipt{}, nil
	})
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName})
	conn.sendBatch(testBatch{}, make([]string, 1000)...).expectOffset(0)
}

func TestOverlapLookupsOfARequestAreBounded(t *testing.T) {
	for partitionCount, recordCount := range map[int32]int{1: 5000, 12: 2000, 100: 1} {
		log := servicetest.NewLog()
		config := newConfig(log)
		_, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: "refunds", PartitionCount: int(partitionCount)})
		requireNoError(t, err)
		var lookupCount, queryCount atomic.Int64
		config.Backend.RequestFinder = requestFinderFunc(func(ctx context.Context, requestID string) (event.Receipt, error) {
			lookupCount.Add(int64(len(event.ExpandKafkaRange(requestID))))
			queryCount.Add(1)
			return log.FindRequest(ctx, requestID)
		})
		body := testBatch{topic: "refunds"}.buildRequest(make([]string, recordCount)...)
		for topic := &body.Topics[0]; len(topic.Partitions) < int(partitionCount); {
			topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: int32(len(topic.Partitions)), Records: topic.Partitions[0].Records})
		}
		for _, result := range dialNewServer(t, config).roundTrip(body).(*kmsg.ProduceResponse).Topics[0].Partitions {
			requireCode(t, result.ErrorCode, nil)
		}
		if count := lookupCount.Load(); count == 0 || count > 1024 || queryCount.Load() > maxOverlapRounds {
			t.Errorf("%d batches of %d records caused %d lookups in %d queries, expected 1 to 1024 in at most %d", partitionCount, recordCount, count, queryCount.Load(), maxOverlapRounds)
		}
	}
}

func TestRetryInAnotherPartitionIsAcceptedOnANewConnection(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	getBatch := func(partition int32) testBatch { return testBatch{topic: "scans", partition: partition, sequence: 5} }
	conn.sendBatch(getBatch(0), "a=1").expectProduceError(kerr.NotEnoughReplicas)
	conn.sendBatch(getBatch(1), "b=2").expectProduceError(kerr.NotEnoughReplicas)
	conn.sendBatch(getBatch(2), "a=1").expectOffset(0)
	conn.sendBatch(testBatch{topic: "payments", sequence: 5}, "c=3").expectOffset(1)
}

// pausedSocket delivers data after its read deadline, as the socket of a paused process can.
type pausedSocket struct{ net.Conn }

func (pausedSocket) SetReadDeadline(time.Time) error { return nil }

func TestPausedGatewayDoesNotStoreABatchUnderALaterWrap(t *testing.T) {
	const wrapRecordCount = 1 << 31
	for _, pause := range []time.Duration{2 * kafkaproducer.MaxBatchGap, 2 * idleTimeout} {
		synctest.Test(t, func(t *testing.T) {
			log := servicetest.NewLog()
			config := newConfig(log)
			config.Registry = metrics.NewRegistry()
			s := newServer(config)
			defer s.coordinator.UnloadGroups()
			s.pauses.runTime = time.Now().Add(24 * time.Hour) // The wait may be in the network, which no pause reveals.
			clientSocket, serverSocket := net.Pipe()
			defer clientSocket.Close()
			go func() { _ = s.serveConnection(t.Context(), pausedSocket{serverSocket}) }()
			conn := &testConn{Conn: clientSocket, t: t}
			if pause < idleTimeout {
				conn.sendBatch(testBatch{}, "a").expectOffset(0)
			}
			// The producer continues through another gateway, until its sequence is 1 again.
			for first := kafkastate.Sequence(0); first <= wrapRecordCount; first += wrapRecordCount / 4 {
				_, err := config.Store.LocateBatch(t.Context(), kafkastate.ProducerKey{}, kafkastate.BatchHeader{First: first % wrapRecordCount})
				requireNoError(t, err)
			}
			for _, lastSequence := range []int64{1, wrapRecordCount} {
				stored, err := event.NewReservedAppend(fmt.Sprint(event.KafkaBatchIDPrefix, "0/0/", lastSequence), "", event.Event{Data: []byte("b")})
				requireNoError(t, err)
				log.CommitBatch(stored)
			}
			time.Sleep(pause)
			if conn.sendBatch(testBatch{sequence: 1}, "b"); pause < idleTimeout {
				conn.expectOffset(1)
			} else {
				conn.expectClose()
			}
		})
	}
}

// wrong-3220.
func TestLookupsOfManyProducersWaitForEachOther(t *testing.T) {
	const producerCount = 4 * maxProducerCalls / maxConcurrentCalls
	config, listener := newConfig(servicetest.NewLog()), openListener(t)
	config.Store.GetFeatureLevel = func() wire.FeatureLevel { return wire.FeatureLevel4 } // Each lookup is a query.
	var runningCount atomic.Int64
	config.Backend.RequestFinder = requestFinderFunc(func(context.Context, string) (event.Receipt, error) {
		defer runningCount.Add(-1)
		if runningCount.Add(1) > maxProducerCalls {
			return event.Receipt{}, problem.Overloaded
		}
		time.Sleep(200 * time.Millisecond)
		return event.Receipt{}, problem.NotFound
	})
	startServer(t, listener, config)
	var conns []*testConn
	for producerID := range int64(producerCount) {
		conns = append(conns, dialServer(t, listener.Addr().String()).sendBatch(testBatch{producerID: producerID}, "a"))
	}
	for _, conn := range conns {
		conn.expectProduceError(nil)
	}
}

// loss-3223.
func TestEqualValuesWithOtherTimestampsAreNoRetryOfFranz(t *testing.T) {
	for _, softwareName := range []string{franzSoftwareName, "depot-agent"} {
		conn := dialNewServer(t, newConfig(servicetest.NewLog()))
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		conn.sendBatch(testBatch{}, "open").expectOffset(0)
		conn.sendBatch(testBatch{}, "open").expectOffset(0)
		conn.sendBatch(testBatch{unixMilli: 1}, "open").expectProduceError(kerr.OutOfOrderSequenceNumber)
		conn.sendBatch(testBatch{epoch: 1, unixMilli: 1}, "open").expectOffset(1)
	}
}
