package kafkaapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// failingRegistry fails the next failureCount lookups, which precede the decoding of a batch.
type failingRegistry struct {
	service.TopicRegistry
	failureCount atomic.Int32
}

func (r *failingRegistry) GetTopic(ctx context.Context, name string) (service.Topic, error) {
	if r.failureCount.Load() > 0 {
		r.failureCount.Add(-1)
		return service.Topic{}, problem.NoQuorum
	}
	return r.TopicRegistry.GetTopic(ctx, name)
}

type requestFinderFunc func(ctx context.Context, requestID string) (event.Receipt, error)

func (f requestFinderFunc) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	return f(ctx, requestID)
}

func (c *testConn) expectClose() {
	c.t.Helper()
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		c.t.Fatalf("Read returned the error %v, expected a closed connection", err)
	}
}

func TestProduceWithoutPartitionsClosesTheConnection(t *testing.T) {
	for _, topics := range [][]kmsg.ProduceRequestTopic{nil, {{Topic: "scans"}}} {
		conn := dialNewServer(t, newConfig(servicetest.NewLog()))
		conn.sendRequest(&kmsg.ProduceRequest{Acks: -1, Topics: topics})
		conn.expectClose()
	}
}

func TestSuccessorOfABatchThatFailsAdmissionIsNotStored(t *testing.T) {
	for _, records := range [][]string{{"a=1", "b=2", "c=3"}, {"1", "2", "3"}} {
		log := servicetest.NewLog()
		config := newConfig(log)
		registry := &failingRegistry{TopicRegistry: config.Backend.TopicRegistry}
		config.Backend.TopicRegistry = registry
		conn := dialNewServer(t, config)
		conn.sendBatch(testBatch{}, records[0]).expectOffset(0)
		for range 3 {
			registry.failureCount.Store(1)
			conn.sendBatch(testBatch{sequence: 1}, records[1]).sendBatch(testBatch{sequence: 2}, records[2])
			conn.expectProduceError(kerr.NotLeaderForPartition)
			conn.expectProduceError(kerr.NotEnoughReplicas)
		}
		conn.sendBatch(testBatch{sequence: 1}, records[1]).sendBatch(testBatch{sequence: 2}, records[2]).expectOffset(1)
		conn.expectOffset(2)
		requireValues(t, log, "1", "2", "3")
	}
}

func TestSuccessorOfAFailedComparisonIsNotAcknowledged(t *testing.T) {
	log := servicetest.NewLog()
	config, isSuccessorStored, hasFailed := newConfig(log), make(chan struct{}, 2), false
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if log.Append(request, deadline, callback); request.RequestID == "b" {
			isSuccessorStored <- struct{}{}
		}
	})
	config.Backend.RequestFinder = requestFinderFunc(func(ctx context.Context, requestID string) (event.Receipt, error) {
		if requestID != "a" || hasFailed {
			return log.FindRequest(ctx, requestID)
		}
		<-isSuccessorStored
		hasFailed = true
		return event.Receipt{}, problem.NoQuorum
	})
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{}, "a=1").expectOffset(0)
	conn.sendBatch(testBatch{sequence: 1}, "a=other").sendBatch(testBatch{sequence: 2}, "b=2").expectProduceError(kerr.NotLeaderForPartition)
	conn.expectProduceError(kerr.RequestTimedOut)
	conn.sendBatch(testBatch{sequence: 3}, "c=3").expectProduceError(kerr.NotEnoughReplicas)
	conn.sendBatch(testBatch{sequence: 1}, "a=other").sendBatch(testBatch{sequence: 2}, "b=2").expectProduceError(kerr.InvalidRecord)
	conn.expectOffset(1)
	requireValues(t, log, "1", "2")
}

func TestProducerReturnsToAConnectionAfterItsRetryOnAnotherGateway(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	first, second := dialNewServer(t, config), dialNewServer(t, config)
	second.sendBatch(testBatch{}, "a=1").expectOffset(0)
	first.sendBatch(testBatch{sequence: 1}, "b=2").sendBatch(testBatch{sequence: 2}, "c=3").expectProduceError(kerr.NotEnoughReplicas)
	first.expectProduceError(kerr.NotEnoughReplicas)
	second.sendBatch(testBatch{sequence: 1}, "b=2").expectOffset(1)
	// This connection has not seen the answer to sequence 1, so the batch counts as a first attempt.
	first.sendBatch(testBatch{sequence: 2}, "c=3").expectProduceError(kerr.NotEnoughReplicas)
	first.sendBatch(testBatch{sequence: 2}, "c=3").expectOffset(2)
}

func TestConnectionWithManyPartitionsKeepsItsFailedRuns(t *testing.T) {
	const requestPartitionCount = maxPartitionsPerConnection - 1
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	conn.extendDeadline()
	conn.sendBatch(testBatch{sequence: 1}, "b=2").expectProduceError(kerr.NotEnoughReplicas)
	sendUnknownPartitions := func(topic string) {
		body := testBatch{topic: topic}.buildRequest("unknown")
		body.Topics[0].Partitions = slices.Repeat(body.Topics[0].Partitions, requestPartitionCount)
		for i := range body.Topics[0].Partitions {
			body.Topics[0].Partitions[i].Partition = int32(i)
		}
		conn.sendRequest(body)
	}
	for i := range maxChargedPartitions/requestPartitionCount + 1 {
		sendUnknownPartitions(fmt.Sprint("unknown-", i))
		if conn.expectProduceError(kerr.UnknownTopicOrPartition); i == 2 {
			conn.sendBatch(testBatch{sequence: 1}, "b=2").expectOffset(0)
		}
	}
	conn.sendBatch(testBatch{sequence: 2}, "c=3").expectClose()
}
