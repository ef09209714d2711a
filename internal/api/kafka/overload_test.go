package kafkaapi

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestRetryDelayOfARefusalThrottlesTheProducerOnce(t *testing.T) {
	log := servicetest.NewLog()
	config := newConfig(log)
	var hasRefused atomic.Bool
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if !request.WaitsForCapacity {
			t.Error("the append does not wait for capacity")
		}
		if hasRefused.Swap(true) {
			log.Append(request, deadline, callback)
		} else {
			callback(event.Receipt{}, &problem.Error{Code: problem.Overloaded, RetryDelay: 300 * time.Millisecond})
		}
	})
	conn := dialNewServer(t, config)
	for _, expected := range []int32{300, 0} {
		if millis := conn.roundTrip(testBatch{}.buildRequest("a")).(*kmsg.ProduceResponse).ThrottleMillis; millis != expected {
			t.Fatalf("the throttle time is %d ms, expected %d", millis, expected)
		}
	}
}

func TestStoredBatchIsAnsweredWhileItsSuccessorIsPending(t *testing.T) {
	const batchCount = 5
	log := servicetest.NewLog()
	config, pending := newConfig(log), make(chan func(), batchCount)
	config.Backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		log.Append(request, deadline, func(receipt event.Receipt, err error) { pending <- func() { callback(receipt, err) } })
	})
	conn := dialNewServer(t, config)
	var answers []func()
	for sequence := range int32(batchCount) {
		conn.sendBatch(testBatch{sequence: sequence}, "a")
		answers = append(answers, <-pending)
	}
	// The responses of the first four share a write.
	for _, answer := range slices.Backward(answers[:batchCount-1]) {
		answer()
	}
	for offset := range int64(batchCount - 1) {
		conn.expectOffset(offset)
	}
	answers[batchCount-1]()
	conn.expectOffset(batchCount - 1)
}

// hang-3026.
func TestKafkaPythonGetsNoThrottleTime(t *testing.T) {
	for _, softwareName := range []string{"", kafkaPythonSoftwareName} {
		calls, dial := startQuotaServer(t, servicetest.NewLog())
		conn := dial(event.Quota{MaxRate: 1})
		if conn.version = kafkaPythonProduceVersion; softwareName != "" {
			conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		}
		conn.sendBatch(testBatch{}, "a")
		call := <-calls
		time.Sleep(minThrottleTime)
		call.finish(nil)
		if millis := conn.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).ThrottleMillis; millis != 0 {
			t.Errorf("with the software name %q the throttle time is %d ms, expected none", softwareName, millis)
		}
	}
}
