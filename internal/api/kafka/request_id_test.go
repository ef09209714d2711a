package kafkaapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestRestartedProducerStoresEachRequestIDOnce(t *testing.T) {
	log := servicetest.NewLog()
	overHTTP, err := event.NewAppend("h", "", event.Event{Topic: "scans", Data: []byte("0")})
	requireNoError(t, err)
	log.CommitBatch(overHTTP)
	conn := dialNewServer(t, newConfig(log))
	conn.sendBatch(testBatch{topic: "scans"}, "a=1", "b=2", "c=3").expectOffset(1)
	conn.sendBatch(testBatch{topic: "scans", producerID: 1}, "c=3", "d=4").expectOffset(3)
	conn.sendBatch(testBatch{topic: "scans", producerID: 2, unixMilli: 7, partition: 2}, "h=0", "a=1", "b=2").expectOffset(0)
	conn.sendBatch(testBatch{topic: "scans", producerID: -1, unixMilli: 8}, "b=2", "e=5", "b=2", "e=5").expectOffset(unknownBaseOffset)
	if requestIDs := log.ListRequestIDs(); !slices.Equal(requestIDs, []string{"h", "a", "b", "c", "d", "e"}) {
		t.Errorf("the log has the request IDs %q", requestIDs)
	}
}

func TestConflictNamesItsRecordsAndStoresTheOthers(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	conn.sendBatch(testBatch{topic: "scans"}, "a=1").expectOffset(0)
	conn.sendBatch(testBatch{topic: "payments"}, "b=2").expectOffset(1)
	result := conn.roundTrip(testBatch{topic: "scans", sequence: 1}.buildRequest("3", "4", "a=other", "c=5", "b=2")).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
	requireCode(t, result.ErrorCode, kerr.InvalidRecord)
	if len(result.ErrorRecords) != 2 || result.ErrorRecords[0].RelativeOffset != 2 || result.ErrorRecords[1].RelativeOffset != 4 {
		t.Errorf("the response names the records %+v, expected 2 and 4", result.ErrorRecords)
	}
	// franz-go reuses the sequences of a failed batch.
	conn.sendBatch(testBatch{topic: "scans", sequence: 1}, "6", "7", "d=8").expectOffset(5)
	requireValues(t, log, "1", "2", "3", "4", "5", "6", "7", "8")
}

func TestInvalidRequestIDStoresNothingOfItsBatch(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	for _, invalid := range []string{"=empty", "~kafka/v1/0/0/0=reserved", "a\n=control character", "a=b=two headers"} {
		conn.sendBatch(testBatch{}, "valid=1", invalid).expectProduceError(kerr.InvalidRecord)
	}
	requireValues(t, log)
}

func TestMixedBatchIsStoredOnceThroughAnyGateway(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	for unixMilli := range int64(2) {
		conn := dialNewServer(t, config).sendBatch(testBatch{unixMilli: unixMilli}, "1", "a=2", "3", "4", "b=5").sendBatch(testBatch{sequence: 5}, "6")
		conn.expectOffset(0)
		conn.expectOffset(5)
	}
	requireValues(t, log, "1", "2", "3", "4", "5", "6")
}

func TestBatchWithRequestIDsDoesNotOvertakeItsPredecessor(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	slow, next := dialNewServer(t, config), dialNewServer(t, config)
	next.sendBatch(testBatch{sequence: 1}, "b=2").sendBatch(testBatch{sequence: 2}, "c=3")
	next.expectProduceError(kerr.NotEnoughReplicas)
	next.expectProduceError(kerr.NotEnoughReplicas)
	slow.sendBatch(testBatch{}, "a=1").expectOffset(0)
	next.sendBatch(testBatch{sequence: 1}, "b=2").sendBatch(testBatch{sequence: 2}, "c=3").expectOffset(1)
	next.expectOffset(2)
}

func TestLargeBatchWithRequestIDsStaysWithinTheClientWindow(t *testing.T) {
	log, value := servicetest.NewLog(), strings.Repeat("x", 3000)
	config, unanswered := newConfig(log), make(chan func(), splitWindowBytes/len(value))
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		select {
		case unanswered <- func() { log.Append(request, deadline, callback) }:
		default:
			callback(event.Receipt{}, problem.Overloaded)
		}
	})
	var records []string
	for number := range 1300 {
		records = append(records, fmt.Sprint(number, "=", value))
	}
	conn := dialNewServer(t, config).sendBatch(testBatch{}, records...)
	go func() {
		// This leader is slower than the gateway.
		for notify.Sleep(t.Context(), 50*time.Millisecond) {
			for range len(unanswered) {
				(<-unanswered)()
			}
		}
	}()
	conn.expectOffset(0)
}

// wrong-2042. The leader knows no sequences of such batches. kafkajs reuses sequences, so its retry closes none.
func TestAbandonedBatchWithRequestIDsIsNotStoredBehindItsSuccessor(t *testing.T) {
	for _, isKafkaJS := range []bool{false, true} {
		config := newConfig(servicetest.NewLog())
		paused, other := dialNewServer(t, config), dialNewServer(t, config)
		if !isKafkaJS {
			other.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: javaSoftwareName})
		}
		other.sendBatch(testBatch{sequence: 1}, "b=later").expectProduceError(kerr.NotEnoughReplicas)
		other.sendBatch(testBatch{sequence: 1}, "b=later").expectOffset(0)
		if paused.sendBatch(testBatch{}, "a=earlier"); isKafkaJS {
			paused.expectOffset(1)
		} else {
			paused.expectProduceError(kerr.InvalidProducerEpoch)
		}
	}
}

// wrong-2101. The leader fences a record by the first sequence of its batch, which kafkajs may lower.
func TestRecordWithRequestIDNamesTheStartOfItsBatch(t *testing.T) {
	for _, isKafkaJS := range []bool{false, true} {
		log, requests := servicetest.NewLog(), make(chan chain.Request, 2)
		config := newConfig(log)
		config.Backend.Appender = chainRecorder{log, requests}
		conn := dialNewServer(t, config)
		if !isKafkaJS {
			conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: javaSoftwareName})
		}
		conn.sendBatch(testBatch{sequence: 5}, "a=first", "b=second").expectProduceError(kerr.NotEnoughReplicas)
		conn.sendBatch(testBatch{sequence: 5}, "a=first", "b=second").expectOffset(0)
		for range 2 {
			after := (<-requests).Append.After
			if start, isEpoch := event.ParseKafkaEpoch(after); !isEpoch || event.IsKafkaBatchStart(after) == isKafkaJS || !isKafkaJS && start.First != 5 {
				t.Errorf("with isKafkaJS=%t, a record of the batch at sequence 5 has after %q", isKafkaJS, after)
			}
		}
	}
}

// Each refusal takes one of a producer's retries, of which sarama has three.
func TestNewConnectionContinuesAfterBatchesThatItsGatewayHasAcknowledged(t *testing.T) {
	log := servicetest.NewLog()
	first := dialNewServer(t, newConfig(log))
	reconnect := func() *testConn { return dialServer(t, first.RemoteAddr().String()) }
	first.sendBatch(testBatch{}, "a=1").expectOffset(0)
	reconnect().sendBatch(testBatch{sequence: 1}, "b=2").expectOffset(1)
	reconnect().sendBatch(testBatch{sequence: 1}, "b=2").expectOffset(1)
	reconnect().sendBatch(testBatch{sequence: 3}, "d=4").expectProduceError(kerr.NotEnoughReplicas)
	// After a conflict, the producer may send other records with the sequences 2 and 3.
	conflicting := reconnect().sendBatch(testBatch{sequence: 2}, "a=other").sendBatch(testBatch{sequence: 3}, "c=3")
	conflicting.expectProduceError(kerr.InvalidRecord)
	conflicting.expectOffset(2)
	for _, unconfirmed := range []testBatch{{sequence: 3}, {sequence: 2, producerID: 1}, {sequence: 2, topic: "scans"}, {sequence: 2, epoch: 1}} {
		reconnect().sendBatch(unconfirmed, "d=4").expectProduceError(kerr.NotEnoughReplicas)
	}
	requireValues(t, log, "1", "2", "3")
}

func TestResendIsComparedWhilePinnedRequestsFillTheMemory(t *testing.T) {
	const valueBytes = 256 << 10
	log := servicetest.NewLog()
	config := newConfig(log)
	config.Backend.Resources = budget.NewResources(budget.Limits{ClientBytes: 8 * valueBytes})
	memory, record := config.Backend.Resources.ClientMemory, "a="+strings.Repeat("x", valueBytes)
	memory.EvictionAge = time.Hour
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{}, record).expectOffset(0)
	conn.roundTrip(kmsg.NewPtrApiVersionsRequest()) // The Produce has released its memory before this response.
	others := memory.NewReservation(func() {})
	defer others.Release()
	if !others.Resize(memory.Limit - 3*valueBytes/2) {
		t.Fatal("the memory is not free")
	}
	requireNoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	conn.sendBatch(testBatch{producerID: 1, unixMilli: 1}, record).expectOffset(0)
}

func TestConsumerGetsTheRequestIDUnderAHeaderThatIsSafeToForward(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	conn.sendBatch(testBatch{topic: "scans", producerID: -1}, "id=a").expectOffset(0)
	requested := []kmsg.FetchRequestTopic{{TopicID: getTopicID("scans"), Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1000}}}}
	fetched := conn.roundTrip(&kmsg.FetchRequest{MaxBytes: 1000, Topics: requested}).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches
	if !strings.Contains(string(fetched), "quorlog-origin-id\x04id") {
		t.Fatalf("the batch is %q, expected the request ID in quorlog-origin-id", fetched)
	}
	for i, topic := range []string{"scans", "scans", "payments"} {
		conn.sendRequest(&kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: fetched}}}}})
		conn.expectOffset(int64(i + 1))
	}
	requireValues(t, log, "a", "a", "a", "a")
}
