package kafkaapi

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// gossipView is a list of members that a test replaces.
type gossipView struct {
	servicetest.Member
	members atomic.Pointer[[]service.Member]
}

func newGossipView(members ...service.Member) *gossipView {
	view := &gossipView{Member: servicetest.Member{Status: service.Status{HasQuorum: true}}}
	view.members.Store(new(slices.Clone(members)))
	return view
}

func (v *gossipView) ListMembers() []service.Member { return slices.Clone(*v.members.Load()) }

// replaceMembers returns when every cached topology has expired.
func (v *gossipView) replaceMembers(members ...service.Member) {
	v.members.Store(new(slices.Clone(members)))
	time.Sleep(topologyLifetime + time.Millisecond)
}

func startMember(t *testing.T, listener net.Listener, config Config, member service.Member, view *gossipView) (stop func()) {
	config.Name, config.Role, config.Backend.Inspector, config.Consumers = member.Name, member.Role, view, NewConsumerTracker(member.Role)
	return startServer(t, listener, config)
}

func openMemberListeners(t *testing.T, members []service.Member) (listeners []net.Listener) {
	for i := range members {
		listeners = append(listeners, openListener(t))
		members[i].KafkaAddress = listeners[i].Addr().String()
	}
	return listeners
}

// hang-1700. The client has no reason of its own to load metadata, and ignores the address in FindCoordinator's response.
func TestFranzGoReachesACoordinatorThatHasMoved(t *testing.T) {
	members := slices.Concat(listMembers(service.RoleFollower, 1), listMembers(service.RoleGateway, 1), listMembers(service.RoleGateway, 1))
	listeners, config := openMemberListeners(t, members), newConfig(servicetest.NewLog())
	follower, before, after := members[0], members[1], members[2]
	view := newGossipView(follower, before)
	startMember(t, listeners[0], config, follower, view)
	stopGateway := startMember(t, listeners[1], config, before, view)
	client, err := kgo.NewClient(kgo.SeedBrokers(follower.KafkaAddress), kgo.MetadataMaxAge(time.Hour), kgo.RetryTimeout(time.Minute), kgo.RequestRetries(1000))
	requireNoError(t, err)
	defer client.Close()
	requireCoordinator := func() {
		response, err := (&kmsg.HeartbeatRequest{Group: "billing", MemberID: "absent"}).RequestWith(t.Context(), client)
		requireNoError(t, err)
		requireCode(t, response.ErrorCode, kerr.UnknownMemberID)
	}
	requireCoordinator()
	stopGateway()
	view.replaceMembers(follower, after)
	startMember(t, listeners[2], config, after, view)
	requireCoordinator()
}

// hang-1701. The partition's leader is the same throughout.
func TestFranzGoOutlastsTheGatewayThatItsFollowerPrefers(t *testing.T) {
	const clientID = "reader"
	members := slices.Concat(listMembers(service.RoleFollower, 1), listMembers(service.RoleGateway, 3))
	listeners, log := openMemberListeners(t, members), servicetest.NewLog()
	view, followerView, config := newGossipView(members...), newGossipView(members...), newConfig(log)
	stopFunctions := map[string]func(){}
	for i, gateway := range members[1:] {
		stopFunctions[gateway.KafkaAddress] = startMember(t, listeners[i+1], config, gateway, view)
	}
	probe := dialServer(t, members[1].KafkaAddress)
	probe.clientID = clientID
	described, _ := probe.fetchMetadata()
	omitGateway := func(listed kmsg.MetadataResponseBroker) []service.Member {
		return slices.DeleteFunc(slices.Clone(members), func(member service.Member) bool { return member.KafkaAddress == formatAddress(listed) })
	}
	leader, successor := described.Brokers[0], described.Brokers[1]

	// The follower lags, and takes the client's gateway for failed.
	followerView.replaceMembers(omitGateway(leader)...)
	config.Backend.Reader = laggingReader{}
	consumer, err := kgo.NewClient(kgo.SeedBrokers(formatAddress(leader)), kgo.ClientID(clientID), kgo.ConsumeTopics(event.WholeLogTopic),
		kgo.MetadataMinAge(10*time.Millisecond), kgo.FetchMaxWait(50*time.Millisecond))
	requireNoError(t, err)
	defer consumer.Close()
	startMember(t, listeners[0], config, members[0], followerView)
	requireNextRecord := func(offset int64) {
		dialServer(t, formatAddress(leader)).sendBatch(testBatch{producerID: offset}, "value").expectOffset(offset)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if fetches := consumer.PollRecords(ctx, 1); fetches.NumRecords() != 1 || fetches.Records()[0].Offset != offset {
			t.Fatalf("the consumer got %d records and the error %v, expected offset %d", fetches.NumRecords(), fetches.Err(), offset)
		}
	}
	requireNextRecord(0)

	view.replaceMembers(omitGateway(successor)...)
	followerView.replaceMembers(omitGateway(successor)...)
	stopFunctions[formatAddress(successor)]()
	requireNextRecord(1)
}

// franz-go sends ListGroups to every broker of such a response.
func TestMetadataWithoutTopicsListsEachAddressOnce(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Backend.Inspector = newGossipView(slices.Concat(listMembers(service.RoleFollower, 1), listMembers(service.RoleGateway, 2))...)
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName})
	if response := conn.roundTrip(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}).(*kmsg.MetadataResponse); len(response.Brokers) != 3 {
		t.Errorf("the brokers are %+v, expected the 3 members", response.Brokers)
	}
}

// Members of release v0.3.0 may run below feature level 4, and all members must give a client the same IDs.
func TestFranzGoGetsPermanentNodeIDsBelowFeatureLevel4(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	config.Store.GetFeatureLevel = func() wire.FeatureLevel { return wire.FeatureLevel3 }
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: franzSoftwareName})
	expectedID := getNodeID(listMembers(service.RoleGateway, 1)[0])
	if _, leader := conn.fetchMetadata(); leader != expectedID {
		t.Errorf("the leader is node %d, expected %d", leader, expectedID)
	}
}
