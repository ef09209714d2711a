package loadgen

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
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
