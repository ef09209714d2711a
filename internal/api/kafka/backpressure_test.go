package kafkaapi

import (
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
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

func TestAppendWithoutAcksIsRetriedAfterTheClientHasClosed(t *testing.T) {
	for _, code := range []problem.Code{problem.Overloaded, problem.PredecessorMissing, problem.OutcomeUnknown} {
		log := servicetest.NewLog()
		config := newConfig(log)
		var attemptCount atomic.Int32
		config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
			if attemptCount.Add(1) > 3 {
				log.Append(request, deadline, callback)
				return
			}
			if code == problem.OutcomeUnknown {
				log.Append(request, deadline, func(event.Receipt, error) {})
			}
			callback(event.Receipt{}, code)
		})
		conn := dialNewServer(t, config)
		conn.sendRequest(buildPlainRequest(0, "a"))
		conn.sendRequest(buildPlainRequest(0, "b"))
		conn.finishUpload()
		requireValues(t, log, "a", "b")
	}
}

func TestAppendsWithoutAcksAreResentInSequenceOrder(t *testing.T) {
	const batchCount = min(50, maxPipelinedRequests)
	log := servicetest.NewLog()
	config := newConfig(log)
	var mutex sync.Mutex
	var callbacks []service.AppendCallback
	var predecessorID string
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.AttemptNumber == 1 {
			if callbacks = append(callbacks, callback); len(callbacks) == batchCount {
				for _, refuse := range callbacks {
					refuse(event.Receipt{}, problem.Overloaded)
				}
			}
			return
		}
		if request.After != predecessorID {
			t.Errorf("resent append %q follows %q, expected %q", request.RequestID, predecessorID, request.After)
		}
		predecessorID = request.RequestID
		log.Append(request, deadline, callback)
	})
	conn, values := dialNewServer(t, config), make([]string, batchCount)
	for i := range values {
		values[i] = strconv.Itoa(i)
		conn.sendRequest(buildPlainRequest(0, values[i]))
	}
	conn.finishUpload()
	requireValues(t, log, values...)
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
