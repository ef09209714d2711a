package kafkaapi

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// buildPlainRequest has one batch without idempotence for each value, in consecutive partitions of the topic scans.
func buildPlainRequest(acks int16, values ...string) *kmsg.ProduceRequest {
	body := &kmsg.ProduceRequest{Acks: acks, Topics: []kmsg.ProduceRequestTopic{{Topic: "scans"}}}
	for i, value := range values {
		batch := testBatch{partition: int32(i), producerID: -1, epoch: -1, sequence: -1}
		body.Topics[0].Partitions = append(body.Topics[0].Partitions, batch.buildRequest(value).Topics[0].Partitions...)
	}
	return body
}

// finishUpload ends the requests, and returns once the server has processed them all or has failed.
func (c *testConn) finishUpload() {
	c.t.Helper()
	requireNoError(c.t, c.Conn.(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, c)
	requireNoError(c.t, err)
}

func TestBatchesWithoutIdempotenceStayWithinTheClientWindow(t *testing.T) {
	const batchCount = 8
	for _, acks := range []int16{0, 1} {
		log := servicetest.NewLog()
		config, unanswered := newConfig(log), make(chan func(), 2)
		config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
			select {
			case unanswered <- func() { log.Append(request, deadline, callback) }:
			default:
				t.Errorf("with acks=%d, the unanswered appends exceed splitWindowBytes", acks)
				callback(event.Receipt{}, problem.StorageFull)
			}
		})
		go func() {
			// This leader is slower than the gateway.
			for notify.Sleep(t.Context(), 100*time.Millisecond) {
				for range len(unanswered) {
					(<-unanswered)()
				}
			}
		}()
		conn := dialNewServer(t, config)
		for range batchCount {
			conn.sendRequest(buildPlainRequest(acks, strings.Repeat("x", splitWindowBytes*2/5)))
		}
		conn.finishUpload()
		page, err := log.Read(t.Context(), service.ReadRequest{Limit: 1})
		if requireNoError(t, err); page.EndOffset != batchCount {
			t.Fatalf("with acks=%d, the log has %d events, expected %d", acks, page.EndOffset, batchCount)
		}
	}
}

// The append path resends such an append. See TestChainThatWaitsForCapacityIsResentOnlyAfterAnOverload in package forward.
func TestAppendsWithoutAcksWaitForCapacityAfterTheClientHasClosed(t *testing.T) {
	log := servicetest.NewLog()
	config, delayed, startTime := newConfig(log), make(chan func(), 2), time.Now()
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if !request.WaitsForCapacity || !request.IsOnlyCopy || request.IsCallerGone != nil || deadline.Before(startTime.Add(overloadTimeout)) {
			t.Errorf("the append is %+v with the deadline %v, expected one that waits for %s", request, deadline, overloadTimeout)
		}
		delayed <- func() { log.Append(request, deadline, callback) }
	})
	conn := dialNewServer(t, config)
	conn.sendRequest(buildPlainRequest(0, "a"))
	conn.sendRequest(buildPlainRequest(0, "b"))
	requireNoError(t, conn.Conn.(*net.TCPConn).CloseWrite())
	first, second := <-delayed, <-delayed
	first()
	second()
	_, err := io.Copy(io.Discard, conn)
	requireNoError(t, err)
	requireValues(t, log, "a", "b")
}

func TestBulkProducersWaitForOneWindowThatASmallBatchPasses(t *testing.T) {
	const clientBytes, bulkCount = 4 << 20, 4
	log, listener := servicetest.NewLog(), openListener(t)
	config, delayed := newConfig(log), make(chan func(), bulkCount)
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: clientBytes})
	var unansweredCount atomic.Int32
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if request.Size() < minBulkBytes {
			log.Append(request, deadline, callback)
			return
		}
		if unansweredCount.Add(1) > 1 {
			t.Error("the unanswered appends exceed the window")
		}
		delayed <- func() {
			unansweredCount.Add(-1)
			log.Append(request, deadline, callback)
		}
	})
	startServer(t, listener, config)
	var conns []*testConn
	for producerID := range int64(bulkCount) {
		value := strings.Repeat("x", clientBytes/bulkWindowDivisor*3/5)
		conns = append(conns, dialServer(t, listener.Addr().String()).sendBatch(testBatch{producerID: producerID}, value))
	}
	for i := range int64(bulkCount) {
		finishBulk := <-delayed
		dialServer(t, listener.Addr().String()).sendBatch(testBatch{producerID: bulkCount + i}, "a").expectOffset(2 * i)
		finishBulk()
	}
	for _, conn := range conns {
		conn.expectProduceError(nil)
	}
}

func TestOnlyABacklogExtendsTheTimeoutOfAnAppend(t *testing.T) {
	for _, test := range []struct {
		unansweredBytes          int64
		produceTimeout, expected time.Duration
	}{
		{1000, 30 * time.Second, 5 * time.Second}, {1_000_000, 30 * time.Second, 10 * time.Second}, {9_000_000, 30 * time.Second, 20 * time.Second},
		{9_000_000, 10 * time.Second, 9 * time.Second}, {9_000_000, 0, 5 * time.Second},
	} {
		if timeout := getAppendTimeout(test.unansweredBytes, test.produceTimeout); timeout != test.expected {
			t.Errorf("%+v: the timeout is %s", test, timeout)
		}
	}
}

func TestAppendWithoutAcksAndWithoutAQuorumClosesTheConnection(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.NoQuorum)
	})
	conn := dialNewServer(t, config)
	conn.sendRequest(buildPlainRequest(0, "a"))
	conn.expectClose()
}

func TestProduceWithoutAcksWaitsForMemory(t *testing.T) {
	const valueBytes = 256 << 10
	log := servicetest.NewLog()
	config := newConfig(log)
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: 2 * valueBytes})
	memory := config.Backend.Resources.ClientMemory
	memory.EvictionAge = time.Hour
	values := []string{strings.Repeat("a", valueBytes), strings.Repeat("b", valueBytes), strings.Repeat("c", valueBytes)}
	conn := dialNewServer(t, config)
	conn.sendRequest(buildPlainRequest(0, values...))
	conn.finishUpload()
	requireValues(t, log, values...)
}

func TestConnectionWithAPendingBatchWithoutAcksIsNotEvicted(t *testing.T) {
	const valueBytes = 256 << 10
	log := servicetest.NewLog()
	config, started, isChecked := newConfig(log), make(chan struct{}), make(chan struct{})
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: 2 * valueBytes})
	memory := config.Backend.Resources.ClientMemory
	memory.EvictionAge = 0
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		close(started)
		<-isChecked
		log.Append(request, deadline, callback)
	})
	conn, competitor := dialNewServer(t, config), memory.NewReservation(func() {})
	conn.sendRequest(buildPlainRequest(0, strings.Repeat("a", valueBytes)))
	<-started
	defer close(isChecked)
	defer competitor.Release()
	if competitor.Resize(memory.Limit) {
		t.Fatal("another reservation has evicted the connection")
	}
}

// librdkafka takes a new epoch after a sequence error, and then sends its batches with an unknown outcome again.
func TestRefusalOnANewConnectionCausesNoSequenceError(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	registry := &failingRegistry{TopicRegistry: config.Backend.TopicRegistry}
	config.Backend.TopicRegistry = registry
	dialNewServer(t, config).sendBatch(testBatch{}, "a").expectOffset(0)
	for range 2 {
		conn := dialNewServer(t, config)
		registry.failureCount.Store(1)
		conn.sendBatch(testBatch{sequence: 1}, "b").sendBatch(testBatch{sequence: 2}, "c").expectProduceError(kerr.NotLeaderForPartition)
		conn.expectProduceError(kerr.NotEnoughReplicas)
	}
	conn := dialNewServer(t, config).sendBatch(testBatch{sequence: 1}, "b").sendBatch(testBatch{sequence: 2}, "c")
	conn.expectOffset(1)
	conn.expectOffset(2)
	requireValues(t, log, "a", "b", "c")
}
