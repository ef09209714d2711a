package kafkagroup

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestRestartedStaticConsumerKeepsItsAssignmentAndFencesItsPredecessor(t *testing.T) {
	runWithPair(t, func(f fixture, first, second Sender) {
		writeDelayedCommit := f.admitCommit(second)
		restarted := f.restartSender(second)
		f.expectError(writeDelayedCommit(), problem.VersionConflict)
		for _, coordinator := range []fixture{f, newFixture(f.t, f.config.Store, "b")} {
			coordinator.expectHeartbeat(first, nil)
			coordinator.expectHeartbeat(second, kerr.FencedInstanceID)
			coordinator.expectAssignment(restarted, second)
		}
	})
}

func TestStaticConsumerWithoutAMemberIDIsNotFenced(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		first.MemberID = ""
		f.expectError(f.admitCommit(first)(), kerr.UnknownMemberID)
	})
}

func TestRestartedStaticLeaderComputesNoAssignments(t *testing.T) {
	for _, version := range []int16{minSkipAssignmentVersion - 1, minSkipAssignmentVersion} {
		runWithPair(t, func(f fixture, first, second Sender) {
			f.joinVersion = version
			response, err := f.JoinGroup(f.t.Context(), Client{}, f.newJoinRequest(Sender{InstanceID: first.InstanceID}))
			isNamed := version == minSkipAssignmentVersion
			if err != nil || (response.LeaderID == response.MemberID) != isNamed || response.SkipAssignment != isNamed || (len(response.Members) == 2) != isNamed {
				f.t.Errorf("version %d gets %+v and the error %v", version, response, err)
			}
			f.expectHeartbeat(second, nil)
		})
	}
}

func TestStaticConsumerThatRestartsWithOtherTopicsRebalances(t *testing.T) {
	runWithPair(t, func(f fixture, first, second Sender) {
		f.subscription.Topics = []string{"scans", "payments"}
		joining := f.startJoin(f.t.Context(), Sender{InstanceID: second.InstanceID}, nil)
		f.expectHeartbeat(first, kerr.RebalanceInProgress)
		<-f.startJoin(f.t.Context(), first, nil)
		<-joining
	})
}

func TestStaticConsumerKeepsOnlyAnAssignmentThatIsComplete(t *testing.T) {
	assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "scans", Partitions: []int32{0, 1}}}}
	next := (&kmsg.ConsumerMemberMetadata{Version: 3, Topics: []string{"payments", "scans"}, UserData: []byte{1}}).AppendTo(nil)
	for ownedIndex, expected := range []bool{true, true, false} {
		previous := kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{"scans", "payments"}}
		previous.OwnedPartitions = []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "scans", Partitions: []int32{int32(ownedIndex)}}}
		if actual := keepsAssignment(previous.AppendTo(nil), next, assignment.AppendTo(nil)); actual != expected {
			t.Errorf("with the owned partition %d the result is %t, expected %t", ownedIndex, actual, expected)
		}
	}
	if keepsAssignment(next[:5], next[:5], nil) {
		t.Error("a truncated subscription keeps its assignment")
	}
}

func TestStaticConsumerThatMissesARebalanceStaysInTheGroup(t *testing.T) {
	runWithPair(t, func(f fixture, first, second Sender) {
		f.subscription.UserData = []byte{1}
		joining := f.startJoin(f.t.Context(), second, nil)
		for range rebalanceTimeout / time.Second {
			f.expectHeartbeat(first, kerr.RebalanceInProgress)
			time.Sleep(time.Second)
		}
		second = <-joining
		f.syncSender(second, first, second)
		f.expectAssignment(f.restartSender(first), first)
		f.expectHeartbeat(second, nil)
	})
}
