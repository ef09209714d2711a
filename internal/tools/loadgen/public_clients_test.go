package loadgen

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestWaitsShowOneSlowGatewayToPublicClients(t *testing.T) {
	const delay = 3 * SlowAppendLatency
	cluster := new(fakeCluster)
	cluster.interceptAppend = func(member service.Member, request event.Append, callback service.AppendCallback) {
		receipt, err := cluster.storeAppend(request)
		if member.Name == "gateway-1" {
			time.AfterFunc(delay, func() { callback(receipt, err) })
		} else {
			callback(receipt, err)
		}
	}
	config := cluster.startServers(t)
	config.Rate, config.SecondaryRate = 200, 400
	result := runSuccessfully(t.Context(), t, config)
	waits := result.Timeline.MeasureWaits(0, config.Duration)
	if waits.Worst < ToMilliseconds(delay) || !waits.Worst.IsFinite() || waits.SlowCount == 0 || waits.AppendCount < waits.SlowCount {
		t.Errorf("waits are %+v, expected a worst of at least %v", waits, delay)
	}
	// Each client connects with one more append.
	if sentCount := waits.AppendCount + countDefaultProducers(config.SecondaryRate) + result.AcknowledgedCount; result.VerifiedEventCount != sentCount {
		t.Errorf("%d events were verified, expected the %d of the shards and the public clients", result.VerifiedEventCount, sentCount)
	}
	if later := result.Timeline.MeasureWaits(config.Duration, time.Hour); later != (Waits{}) {
		t.Errorf("waits after the load are %+v, expected none", later)
	}
}

func TestClientProtocolUsesEveryGatewayAndFillsIntervals(t *testing.T) {
	const intervalLength = 100 * time.Millisecond
	config := new(fakeCluster).startServers(t)
	config.Protocol, config.SecondaryRate = ProtocolClient, 500
	start := time.Now().Truncate(intervalLength)
	result := runSuccessfully(t.Context(), t, config)
	if waits := result.Timeline.MeasureWaits(0, config.Duration); waits.AppendCount != result.AcknowledgedCount || waits.Worst != result.Max {
		t.Errorf("waits are %+v, expected the %d appends and the maximum %v of the result", waits, result.AcknowledgedCount, result.Max)
	}
	if result.VerifiedEventCount <= result.AcknowledgedCount+config.Producers || result.Clients.DialCount < int64(config.Producers) {
		t.Errorf("result is %+v with %+v, expected secondary appends and a dial for each producer", result, result.Clients)
	}
	var appendCount, histogramCount int
	for _, interval := range result.Timeline.ListWaitIntervals(intervalLength) {
		if intervalStart := time.UnixMilli(interval.StartUnixMilliseconds); interval.StartUnixMilliseconds%intervalLength.Milliseconds() != 0 || intervalStart.Before(start) || intervalStart.After(time.Now()) {
			t.Errorf("an interval starts at %v, expected a multiple of %v during the run", intervalStart, intervalLength)
		}
		appendCount += interval.AppendCount
		for _, count := range interval.Histogram {
			histogramCount += count
		}
	}
	if appendCount != result.AcknowledgedCount || histogramCount != appendCount {
		t.Errorf("the intervals have %d appends and their histograms %d, expected %d", appendCount, histogramCount, result.AcknowledgedCount)
	}
}

func TestWrongReceiptToAPublicClientIsAViolation(t *testing.T) {
	cluster := new(fakeCluster)
	cluster.interceptAppend = func(_ service.Member, request event.Append, callback service.AppendCallback) {
		receipt, err := cluster.storeAppend(request)
		if receipt.Offset == 100 {
			receipt.Offset--
		}
		callback(receipt, err)
	}
	config := cluster.startServers(t)
	config.Protocol = ProtocolClient
	if result, err := Run(t.Context(), config); err != nil || result.IsVerified || len(result.Violations) == 0 {
		t.Errorf("error %v with result %+v, expected a violation", err, result)
	}
}

func TestErrorOfAPublicClientIsAFailure(t *testing.T) {
	cluster := new(fakeCluster)
	var isRefusing atomic.Bool
	cluster.interceptAppend = func(_ service.Member, request event.Append, callback service.AppendCallback) {
		if isRefusing.Load() {
			callback(event.Receipt{}, problem.Errorf(problem.StorageFull, "the disk is full"))
		} else {
			callback(cluster.storeAppend(request))
		}
	}
	config := cluster.startServers(t)
	config.Protocol, config.Duration = ProtocolClient, 0
	g, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	isRefusing.Store(true)
	for g.lastError.Load() == nil {
		runtime.Gosched()
	}
	result, err := g.Finish()
	if waits := result.Timeline.MeasureWaits(0, time.Hour); err != nil || result.FailedCount == 0 || result.Err() == nil || waits.Worst.IsFinite() {
		t.Errorf("error %v with result %+v and waits %+v, expected failed appends", err, result, waits)
	}
}

func TestClientTailIsVerified(t *testing.T) {
	cluster := new(fakeCluster)
	config := cluster.startServers(t)
	g, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if err := g.StartClientTail(t.Context(), cluster.members[2].Address); err != nil {
		t.Error(err)
	}
	if _, err := cluster.storeAppend(buildForeignAppend(t)); err != nil {
		t.Error(err)
	}
	result, err := g.Finish()
	if tail := g.readers[len(g.readers)-1]; err != nil || !result.IsVerified || tail.view.Reads.Len() == 0 {
		t.Errorf("error %v with result %+v and %d pages", err, result, tail.view.Reads.Len())
	}
}

func buildForeignAppend(t *testing.T) event.Append {
	request, err := event.NewAppend("foreign", "", event.Event{Data: []byte("data")})
	if err != nil {
		t.Fatal(err)
	}
	return request
}
