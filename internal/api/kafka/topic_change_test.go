package kafkaapi

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// slowRegistry has a leader that answers too late for each renewal.
type slowRegistry struct{ service.TopicRegistry }

func (slowRegistry) RenewTopics(context.Context) (isCurrent bool, _ error) { return false, nil }

// staleRegistry reaches no leader.
type staleRegistry struct{ slowRegistry }

func (staleRegistry) RefreshTopics(context.Context) error { return problem.NoQuorum }

func TestAdminRequestWaitsForASlowLeader(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	requireNoError(t, config.Backend.RefreshTopics(t.Context()))
	config.Backend.TopicRegistry = slowRegistry{config.Backend.TopicRegistry}
	requireCode(t, dialNewServer(t, config).createTopic(kmsg.CreateTopicsRequestTopic{Topic: "scans", NumPartitions: 1}), kerr.TopicAlreadyExists)
}

func TestAdminRequestsDecideNothingByAStaleView(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	requireNoError(t, config.Backend.RefreshTopics(t.Context()))
	config.Backend.TopicRegistry = staleRegistry{slowRegistry{config.Backend.TopicRegistry}}
	conn := dialNewServer(t, config)
	requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{Topic: new("scans")}, false).ErrorCode, nil)
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "scans", NumPartitions: 1}), kerr.NotController)
	deletion := conn.roundTrip(&kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("scans")}}})
	requireCode(t, deletion.(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode, kerr.NotController)
	addition := conn.roundTrip(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "scans", Count: 1}}})
	requireCode(t, addition.(*kmsg.CreatePartitionsResponse).Topics[0].ErrorCode, kerr.NotController)
}

func TestNameOfADeletedTopicIsNotCreatedAgain(t *testing.T) {
	conn, named := dialNewServer(t, newConfig(servicetest.NewLog())), kmsg.MetadataRequestTopic{Topic: new("scans")}
	oldID := conn.describeTopic(named, false).TopicID
	deleteByID := func() kmsg.DeleteTopicsResponseTopic {
		return conn.roundTrip(&kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: oldID}}}).(*kmsg.DeleteTopicsResponse).Topics[0]
	}
	deleted := deleteByID()
	if requireCode(t, deleted.ErrorCode, nil); *deleted.Topic != "scans" || *deleted.ErrorMessage != service.TopicDeletionNotice {
		t.Errorf("the deletion has the topic %q and the message %q, expected scans and the notice", *deleted.Topic, *deleted.ErrorMessage)
	}
	requireCode(t, conn.describeTopic(named, true).ErrorCode, kerr.UnknownTopicOrPartition)
	requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "scans", NumPartitions: 1}), kerr.PolicyViolation)
	validation := conn.roundTrip(&kmsg.CreateTopicsRequest{ValidateOnly: true, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "scans", NumPartitions: 1}}})
	requireCode(t, validation.(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode, kerr.PolicyViolation)
	requireCode(t, deleteByID().ErrorCode, kerr.UnknownTopicID)
	requireCode(t, conn.describeTopic(kmsg.MetadataRequestTopic{TopicID: oldID}, false).ErrorCode, kerr.UnknownTopicID)
	conn.sendBatch(testBatch{topic: "scans"}, "a").expectProduceError(kerr.UnknownTopicOrPartition)
}
