package kafkaapi

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestFreshGatewayDeduplicatesAndContinuesAProducer(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	for range 2 {
		conn := dialNewServer(t, config).sendBatch(testBatch{}, "a", "b").sendBatch(testBatch{sequence: 2}, "c")
		conn.expectOffset(0)
		conn.expectOffset(2)
	}
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{sequence: 3}, "d").expectOffset(3)
	conn.sendBatch(testBatch{sequence: 3, unixMilli: 99}, "d").expectOffset(3)
	conn.sendBatch(testBatch{sequence: 3}, "reused sequence").expectProduceError(kerr.OutOfOrderSequenceNumber)
	conn.sendBatch(testBatch{sequence: 4}, "its successor").expectProduceError(kerr.OutOfOrderSequenceNumber)
	conn.sendBatch(testBatch{sequence: 9}, "after a gap").expectProduceError(kerr.OutOfOrderSequenceNumber)
	requireValues(t, log, "a", "b", "c", "d")
}

func TestResentSuccessorOfAReusedSequenceIsNotStored(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	conn.sendBatch(testBatch{}, "abandoned").expectOffset(0)
	conn.sendBatch(testBatch{}, "a").expectProduceError(kerr.OutOfOrderSequenceNumber)
	for range 3 {
		conn.sendBatch(testBatch{sequence: 1}, "b").expectProduceError(kerr.OutOfOrderSequenceNumber)
	}
	conn.sendBatch(testBatch{epoch: 1}, "a").expectOffset(1)
	conn.sendBatch(testBatch{epoch: 1, sequence: 1}, "b").expectOffset(2)
	requireValues(t, log, "abandoned", "a", "b")
}

func TestSequenceWrapsAroundOnAnyGateway(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	dialNewServer(t, config).sendBatch(testBatch{}, "same").expectOffset(0)
	for sequence := int32(1 << 29); sequence > 0; sequence += 1 << 29 {
		_, err := config.Store.LocateBatch(t.Context(), kafkastate.ProducerKey{}, kafkastate.BatchHeader{First: kafkastate.Sequence(sequence)})
		requireNoError(t, err)
	}
	predecessor, err := event.NewReservedAppend(fmt.Sprint("~kafka/v1/0/0/", math.MaxInt32-1), "", event.Event{Data: []byte("earlier")})
	requireNoError(t, err)
	log.CommitBatch(predecessor)
	for range 2 {
		conn := dialNewServer(t, config).sendBatch(testBatch{sequence: math.MaxInt32}, "last").sendBatch(testBatch{}, "same")
		conn.expectOffset(2)
		conn.expectOffset(3)
	}
	dialNewServer(t, config).sendBatch(testBatch{}, "same").expectOffset(3)
	dialNewServer(t, config).sendBatch(testBatch{sequence: 1}, "next").expectOffset(4)
	requireValues(t, log, "same", "earlier", "last", "same", "next")
}

func TestNewEpochFencesTheOldOneOnEveryGateway(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	paused := dialNewServer(t, config)
	paused.sendBatch(testBatch{}, "a").expectOffset(0)
	dialNewServer(t, config).sendBatch(testBatch{epoch: 1}, "b").expectOffset(1)
	time.Sleep(kafkaproducer.MaxBatchGap)
	paused.sendBatch(testBatch{sequence: 1}, "b").expectProduceError(kerr.InvalidProducerEpoch)
	paused.sendBatch(testBatch{}, "a").expectOffset(0)
	paused.sendBatch(testBatch{sequence: 1}, "b").expectProduceError(kerr.InvalidProducerEpoch)
	requireValues(t, log, "a", "b")
}

func TestOversizedBatchAndItsSuccessorStoreNothing(t *testing.T) {
	for name, values := range map[string][]string{
		"event":       {strings.Repeat("x", event.MaxEventBytes)},
		"event count": make([]string, event.MaxKafkaAppendEvents+1),
		"request":     {strings.Repeat("x", 2*kafkarecord.MaxBatchBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			log := servicetest.NewLog()
			conn := dialNewServer(t, newConfig(log)).sendBatch(testBatch{}, values...).sendBatch(testBatch{sequence: int32(len(values))}, "b")
			conn.expectProduceError(kerr.MessageTooLarge)
			conn.expectProduceError(kerr.OutOfOrderSequenceNumber)
			conn.sendBatch(testBatch{}, "b").expectOffset(0)
			conn.sendBatch(testBatch{sequence: 1}, "c").expectOffset(1)
			requireValues(t, log, "b", "c")
		})
	}
}

func TestTransientFailuresKeepTheProducersIdentity(t *testing.T) {
	for code, expected := range map[problem.Code]*kerr.Error{
		problem.NoQuorum: kerr.NotLeaderForPartition, problem.Overloaded: kerr.NotEnoughReplicas, problem.StorageFull: kerr.NotEnoughReplicas,
		problem.OutcomeUnknown: kerr.RequestTimedOut,
	} {
		log := servicetest.NewLog()
		config := newConfig(log)
		var hasClientRetried atomic.Bool
		config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
			// The first batch fails however often the gateway resends it.
			if request.After != "" || hasClientRetried.Load() {
				log.Append(request, deadline, callback)
			} else {
				callback(event.Receipt{}, code)
			}
		})
		conn := dialNewServer(t, config).sendBatch(testBatch{}, "a").sendBatch(testBatch{sequence: 1}, "b")
		conn.expectProduceError(expected)
		conn.expectProduceError(kerr.NotEnoughReplicas)
		hasClientRetried.Store(true)
		conn.sendBatch(testBatch{}, "a").sendBatch(testBatch{sequence: 1}, "b").expectOffset(0)
		conn.expectOffset(1)
	}
}

func TestUnreadableProducerEntryMakesTheClientReloadMetadata(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Store.State = logstate.NewClient(leaderlessUplink{})
	dialNewServer(t, config).sendBatch(testBatch{}, "a").expectProduceError(kerr.NotLeaderForPartition)
}

// The Java client splits a batch after MESSAGE_TOO_LARGE, and keeps its epoch and sequences.
func TestSplitBatchAndItsSuccessorAreStoredOnce(t *testing.T) {
	const halfCount = event.MaxKafkaAppendEvents/2 + 1
	half, successor := make([]string, halfCount), testBatch{sequence: 2 * halfCount}
	conn := dialNewServer(t, newConfig(servicetest.NewLog())).sendBatch(testBatch{}, make([]string, 2*halfCount)...).sendBatch(successor, "b")
	conn.expectProduceError(kerr.MessageTooLarge)
	conn.expectProduceError(kerr.OutOfOrderSequenceNumber)
	for range 2 {
		conn.sendBatch(testBatch{}, half...).expectOffset(0)
		conn.sendBatch(testBatch{sequence: halfCount}, half...).expectOffset(halfCount)
		conn.sendBatch(successor, "b").expectOffset(2 * halfCount)
	}
}

func TestInvalidBatchDoesNotMakeAnEarlierFailureFinal(t *testing.T) {
	for _, producerID := range []int64{0, -1} {
		config := newConfig(servicetest.NewLog())
		var callbacks []service.AppendCallback
		config.Backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
			callbacks = append(callbacks, callback)
		})
		config.Registry = metrics.NewRegistry()
		c := &connection{server: newServer(config), splitWindow: newWindow(splitWindowBytes)}
		c.memory.reservation = config.Backend.Resources.ClientMemory.NewReservation(nil)
		t.Cleanup(c.memory.reservation.Release)
		var responders []respondFunc
		for sequence, value := range []string{"a", "b", strings.Repeat("x", event.MaxEventBytes)} {
			body := testBatch{producerID: producerID, sequence: int32(sequence)}.buildRequest(value)
			batches := []producedBatch{{topic: event.WholeLogTopic, encoded: body.Topics[0].Partitions[0].Records}}
			respond, err := c.startProduce(t.Context(), &request{arrivalTime: time.Now(), produce: &produceRequest{acks: -1, batches: batches}})
			requireNoError(t, err)
			responders = append(responders, respond)
		}
		for _, callback := range callbacks {
			callback(event.Receipt{}, problem.Overloaded)
		}
		for i, expected := range []*kerr.Error{kerr.NotEnoughReplicas, kerr.NotEnoughReplicas, kerr.MessageTooLarge} {
			response, err := responders[i](t.Context())
			requireNoError(t, err)
			requireCode(t, response.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode, expected)
		}
	}
}

func TestProducerWithoutIdempotenceOrAcknowledgements(t *testing.T) {
	log, batch := servicetest.NewLog(), testBatch{producerID: -1, epoch: -1, sequence: -1}
	for i := range int64(2) {
		conn, unacknowledged := dialNewServer(t, newConfig(log)), batch.buildRequest("a")
		unacknowledged.Acks = 0
		conn.sendRequest(unacknowledged)
		conn.sendBatch(batch, "a").expectOffset(2*i + 1)
	}
}

func TestUnsupportedProduceRequestsGetTheirErrors(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	for expected, modify := range map[*kerr.Error]func(body *kmsg.ProduceRequest, batch []byte){
		kerr.UnknownTopicOrPartition:     func(body *kmsg.ProduceRequest, _ []byte) { body.Topics[0].Topic = "other" },
		kerr.UnsupportedVersion:          func(body *kmsg.ProduceRequest, _ []byte) { body.TransactionID = new("t") },
		kerr.InvalidRequiredAcks:         func(body *kmsg.ProduceRequest, _ []byte) { body.Acks = 2 },
		kerr.UnsupportedForMessageFormat: func(_ *kmsg.ProduceRequest, batch []byte) { batch[16] = 1 },
		kerr.CorruptMessage:              func(_ *kmsg.ProduceRequest, batch []byte) { batch[len(batch)-2]++ },
	} {
		body := testBatch{}.buildRequest("a")
		modify(body, body.Topics[0].Partitions[0].Records)
		conn.sendRequest(body)
		conn.expectProduceError(expected)
	}
	requireCode(t, conn.roundTrip(&kmsg.InitProducerIDRequest{TransactionalID: new("t")}).(*kmsg.InitProducerIDResponse).ErrorCode, kerr.UnsupportedVersion)
	requireValues(t, log)
}

func FuzzDecodeProduce(f *testing.F) {
	body := testBatch{}.buildRequest("a")
	for _, body.Version = range []int16{8, 9} {
		f.Add(body.AppendTo(nil), body.IsFlexible())
	}
	f.Fuzz(func(t *testing.T, encoded []byte, isFlexible bool) {
		reference, memory := kmsg.ProduceRequest{Version: 8}, &connectionMemory{reservation: budget.NewResources(budget.Limits{}).ClientMemory.NewReservation(nil)}
		defer memory.reservation.Release()
		if isFlexible {
			reference.Version++
		}
		frame := &frameReader{source: bufio.NewReaderSize(bytes.NewReader(encoded), len(encoded)), remainingBytes: len(encoded)}
		decoder := produceDecoder{frameReader: frame, received: &request{version: reference.Version, isFlexible: isFlexible}, memory: memory, restartTimeout: func() error { return nil }}
		var submitted []producedBatch
		decoder.submitPart = func(part produceRequest) error {
			submitted = append(submitted, part.batches...)
			return nil
		}
		decoded := decoder.decodeRequest()
		if decoded.unreadBatches != nil {
			decoder.decodeBatches()
		}
		if frame.err != nil || reference.ReadFrom(encoded) != nil {
			return
		}
		remaining := append(submitted, decoded.batches...)
		for _, topic := range reference.Topics {
			for _, expected := range topic.Partitions {
				if batch := remaining[0]; batch.topic != topic.Topic || batch.partition != expected.Partition || !bytes.Equal(batch.encoded, expected.Records) {
					t.Fatalf("decoded %+v, and kmsg %+v", batch, expected)
				}
				remaining = remaining[1:]
			}
		}
		if decoded.acks != reference.Acks || len(remaining) > 0 {
			t.Errorf("decoded %+v, and kmsg %+v", decoded, reference)
		}
	})
}

// chainRecorder passes each append on, and reports it with its position.
type chainRecorder struct {
	service.Appender
	requests chan chain.Request
}

func (r chainRecorder) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	r.requests <- chain.Request{Append: request, Position: position}
	r.Append(request, deadline, callback)
}

func TestMissingPredecessorInATrimmedLogIsAnsweredForEachLibrary(t *testing.T) {
	for _, softwareName := range []string{javaSoftwareName, "librdkafka", franzSoftwareName, "other", ""} {
		config := newConfig(servicetest.NewLog())
		config.Backend.GetLogStart = func() event.LogPosition { return event.LogPosition{EndOffset: 7} }
		conn := dialNewServer(t, config)
		if softwareName != "" {
			conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
			conn.sendBatch(testBatch{sequence: 5}, "a").expectProduceError(kerr.NotEnoughReplicas)
		}
		conn.sendBatch(testBatch{sequence: 5}, "a").expectOffset(0)
		conn.sendBatch(testBatch{sequence: 6}, "b").expectOffset(1)
		conn.sendBatch(testBatch{sequence: 5}, "a").expectOffset(0)
	}
}

// wrong-1881. The gateway must refuse it, because a leader that has restarted would not.
func TestAbandonedBatchIsNotStoredBehindItsSuccessorInATrimmedLog(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.GetLogStart = func() event.LogPosition { return event.LogPosition{EndOffset: 7} }
	paused, other := dialNewServer(t, config), dialNewServer(t, config)
	other.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: javaSoftwareName})
	other.sendBatch(testBatch{sequence: 1}, "later").expectProduceError(kerr.NotEnoughReplicas)
	other.sendBatch(testBatch{sequence: 1}, "later").expectOffset(0)
	paused.sendBatch(testBatch{}, "abandoned").expectProduceError(kerr.InvalidProducerEpoch)
}

func TestProducerContinuesAfterATrimOfItsLastBatch(t *testing.T) {
	log := servicetest.NewLog()
	config, requests := newConfig(log), make(chan chain.Request, 3)
	config.Backend.GetLogStart = func() event.LogPosition { return event.LogPosition{EndOffset: 7} }
	config.Backend.Appender = chainRecorder{log, requests}
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: javaSoftwareName})
	conn.sendBatch(testBatch{sequence: 5}, "a").expectProduceError(kerr.NotEnoughReplicas)
	if len(requests) > 0 {
		t.Fatal("the refused batch has reached the leader, which would hold it until its deadline")
	}
	for index := range int32(2) {
		conn.sendBatch(testBatch{sequence: 5 + index}, "a").expectOffset(int64(index))
		// Without `after`, a batch would claim no sequences. Without the statement, the second would depend on a request ID that a trim can remove.
		sent, isLater := <-requests, index > 0
		if _, isEpoch := event.ParseKafkaEpoch(sent.Append.After); sent.Append.After == "" || isEpoch == isLater || sent.Position.FollowsCommitted() != isLater {
			t.Fatalf("batch %d has after %q at %+v, expected the epoch for the first and a committed predecessor for the second", index, sent.Append.After, sent.Position)
		}
	}
}
