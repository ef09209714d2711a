package kafkaapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

type twoFollowers struct{ service.Inspector }

func (twoFollowers) ListMembers() (members []service.Member) {
	for _, name := range []string{"own", "other"} {
		members = append(members, service.Member{Name: name, Address: name, KafkaAddress: name + ":9092", Role: service.RoleFollower, State: service.Alive})
	}
	return members
}

func (twoFollowers) GetStatus() service.Status { return service.Status{HasQuorum: true} }

func TestMetadataOmitsABrokerWhileItIsInOtherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSilent, isCorrected atomic.Bool
		c := connection{server: &server{Config: Config{Backend: service.Backend{Inspector: twoFollowers{}}, SharedKeys: new(SharedKeyDetector)}}}
		c.Store.GetFeatureLevel = servicetest.GetMaxFeatureLevel
		c.topology.inspector = twoFollowers{}
		c.topology.inspectBroker = func(ctx context.Context, address string) (BrokerState, error) {
			if isSilent.Load() {
				<-ctx.Done()
				return BrokerState{}, ctx.Err()
			}
			return BrokerState{IsInOtherCluster: address == "other" && !isCorrected.Load()}, nil
		}
		requireNamed := func(expected bool) {
			t.Helper()
			isNamed := false
			for index := range 26 {
				time.Sleep(brokerCheckLifetime)
				isNamed = c.selectClientBrokers(&request{clientID: string(rune('a' + index))})[0].name == "other" || isNamed
			}
			if isNamed != expected {
				t.Errorf("isNamed is %t, expected %t", isNamed, expected)
			}
		}
		requireNamed(false)
		isSilent.Store(true)
		requireNamed(false)
		isCorrected.Store(true)
		isSilent.Store(false)
		requireNamed(true)
	})
}
