package kafkaapi

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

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
		status.Origin = &service.LeaderIdentity{}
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

func TestListGroupsFailsWhileAnotherCoordinatorMayBePartitioned(t *testing.T) {
	for expected, leaderlessNames := range map[*kerr.Error][]string{nil: nil, kerr.CoordinatorNotAvailable: {"gateway-3"}} {
		views := &leaderViews{Member: servicetest.Member{Members: listMembers(service.RoleGateway, 3)}, leaderlessNames: leaderlessNames}
		for i := range views.Members {
			views.Members[i].Address = views.Members[i].Name
		}
		config := newConfig(servicetest.NewLog())
		config.Backend.Inspector, config.Backend.CursorStore = views, largeCursorList{listContexts: new(sync.Map)}
		config.InspectBroker = func(_ context.Context, address string) (BrokerState, error) {
			return BrokerState{HasLeader: views.hasLeader(address)}, nil
		}
		requireCode(t, dialNewServer(t, config).roundTrip(&kmsg.ListGroupsRequest{}).(*kmsg.ListGroupsResponse).ErrorCode, expected)
	}
}

func TestPartitionedGatewayNamesAGatewayWithALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		views := &leaderViews{Member: servicetest.Member{Members: listMembers(service.RoleGateway, 3)}, leaderlessNames: []string{"gateway-1", "gateway-2"}}
		for i := range views.Members {
			views.Members[i].Address = views.Members[i].Name
		}
		c := &connection{server: &server{Config: newConfig(servicetest.NewLog())}}
		c.Backend.Inspector, c.topology.inspector = views, views
		c.topology.inspectBroker = func(_ context.Context, address string) (BrokerState, error) {
			return BrokerState{HasLeader: views.hasLeader(address)}, nil
		}
		listLeaderNames := func() (names []string) {
			for number := range 20 {
				names = append(names, c.selectClientBrokers(&request{clientID: strconv.Itoa(number)})[0].name)
			}
			return slices.Compact(slices.Sorted(slices.Values(names)))
		}
		if names := listLeaderNames(); !slices.Equal(names, []string{"gateway-2", "gateway-3"}) {
			t.Errorf("before minPartitionDuration the leaders are %v, expected both other gateways", names)
		}
		time.Sleep(minPartitionDuration)
		if names := listLeaderNames(); !slices.Equal(names, []string{"gateway-3"}) {
			t.Errorf("the leaders are %v, expected only gateway-3", names)
		}
	})
}
