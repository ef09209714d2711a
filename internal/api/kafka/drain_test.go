package kafkaapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// newDrainingConfig describes gateway-1, which has reported its drain, among gatewayCount gateways.
func newDrainingConfig(log *servicetest.Log, gatewayCount int) Config {
	config, members := newConfig(log), listMembers(service.RoleGateway, gatewayCount)
	members[0].Impairments = []service.Impairment{{Cause: service.ImpairmentDraining, Reporter: config.Name}}
	config.Backend.Inspector, config.Backend.Drain = servicetest.Member{Status: config.Backend.GetStatus(), Members: members}, new(service.DrainState)
	return config
}

func TestDrainingGatewaySendsAwayOnlyClientsThatRetry(t *testing.T) {
	log := servicetest.FillLog(t, 1, 1, 10)
	config := newDrainingConfig(log, 2)
	conn := dialNewServer(t, config)
	conn.sendBatch(testBatch{}, "before").expectOffset(1)
	config.Backend.Drain.Announce()
	// The connection's deadline bounds this loop.
	for conn.fetchFrom(0, 1).ErrorCode != kerr.NotLeaderForPartition.Code {
		time.Sleep(drainHandoverDelay / 10)
	}
	conn.sendBatch(testBatch{sequence: 1}, "refused").expectProduceError(kerr.NotLeaderForPartition)
	conn.sendBatch(testBatch{producerID: -1, epoch: -1, sequence: -1}, "without idempotence").expectOffset(2)
}

func TestHandoverNeedsItsDelayAndAnotherGateway(t *testing.T) {
	for gatewayCount, expected := range map[int][]error{1: {nil, nil}, 2: {nil, kerr.NotLeaderForPartition}} {
		config := newDrainingConfig(servicetest.FillLog(t, 1, 1, 10), gatewayCount)
		synctest.Test(t, func(t *testing.T) {
			config.Registry = metrics.NewRegistry()
			s := newServer(config)
			config.Backend.Drain.Announce()
			time.Sleep(drainHandoverDelay / 2)
			early := s.checkHandover()
			time.Sleep(drainHandoverDelay)
			if results := []error{early, s.checkHandover()}; !slices.Equal(results, expected) {
				t.Errorf("with %d gateways the results are %v, expected %v", gatewayCount, results, expected)
			}
		})
	}
}
