package kafkaapi

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// leaderViews is the Inspector of gateway-1, and answers the checks of the other gateways.
type leaderViews struct {
	servicetest.Member
	mutex           sync.Mutex
	leaderlessNames []string
}

func (v *leaderViews) hasLeader(name string) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return !slices.Contains(v.leaderlessNames, name)
}

func (v *leaderViews) GetStatus() (status service.Status) {
	if status.HasQuorum = v.hasLeader("gateway-1"); status.HasQuorum {
		status.Origin = &service.Origin{}
	}
	return status
}

func TestCoordinatorIsReplacedOnlyWhileItAloneLacksALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		views := &leaderViews{Member: servicetest.Member{Members: listMembers(service.RoleGateway, 3)}}
		for i := range views.Members {
			views.Members[i].Address = views.Members[i].Name
		}
		s := &server{Config: Config{Name: "gateway-1"}}
		s.topology.inspector = views
		s.topology.inspectBroker = func(_ context.Context, address string) (BrokerState, error) {
			return BrokerState{HasLeader: views.hasLeader(address)}, nil
		}
		all := []string{"gateway-1", "gateway-2", "gateway-3"}
		for step, expected := range []struct {
			leaderlessNames, coordinatorNames []string
			duration                          time.Duration
			isPartitioned                     bool
		}{
			{nil, all, time.Minute, false},
			{all[2:], all, minPartitionDuration, false},
			{all, all, time.Minute, false},
			{all[2:], all[:2], 10 * time.Second, false},
			{all, all[:2], time.Minute, false},
			{nil, all, 5 * time.Second, false},
			{all[:1], all, minPartitionDuration, false},
			{all[:1], all, 10 * time.Second, true},
			{nil, all, time.Second, false},
		} {
			views.mutex.Lock()
			views.leaderlessNames = expected.leaderlessNames
			views.mutex.Unlock()
			var names []string
			for range expected.duration / time.Second {
				time.Sleep(time.Second)
				names = slices.Sorted(slices.Values(s.listCoordinatorNames("billing")))
				synctest.Wait()
			}
			if isPartitioned := s.isPartitioned(); !slices.Equal(names, expected.coordinatorNames) || isPartitioned != expected.isPartitioned {
				t.Errorf("after step %d the coordinators are %v and isPartitioned is %t, expected %+v", step, names, isPartitioned, expected)
			}
			synctest.Wait()
		}
	})
}
