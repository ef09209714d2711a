package kafkaapi

import (
	"context"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// commitMetadata commits offset 0 of scans:0.
func (c *testConn) commitMetadata(joined *kmsg.JoinGroupResponse, metadata string) (errorCode int16) {
	return c.roundTrip(&kmsg.OffsetCommitRequest{
		Group: "billing", Generation: joined.Generation, MemberID: joined.MemberID, InstanceID: new("pod-0"),
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "scans", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Metadata: &metadata}}}},
	}).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

// joinStatically returns once the consumer is in a stable group.
func (c *testConn) joinStatically(instanceID string) *kmsg.JoinGroupResponse {
	joined := c.roundTrip(&kmsg.JoinGroupRequest{
		Group: "billing", InstanceID: &instanceID, SessionTimeoutMillis: 60_000, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}).(*kmsg.JoinGroupResponse)
	synced := c.roundTrip(&kmsg.SyncGroupRequest{Group: "billing", Generation: joined.Generation, MemberID: joined.MemberID})
	requireCode(c.t, synced.(*kmsg.SyncGroupResponse).ErrorCode, nil)
	return joined
}

func TestCommitMetadataIsStoredUpToItsLimitFromLevel4(t *testing.T) {
	longest := strings.Repeat("m", 4096)
	for level, expected := range map[wire.FeatureLevel]string{wire.FeatureLevel3: "", wire.FeatureLevel4: longest} {
		config := newConfig(servicetest.NewLog())
		config.Backend.CursorStore, config.Store.GetFeatureLevel = &memoryCursors{}, func() wire.FeatureLevel { return level }
		conn, outsider := dialNewServer(t, config), &kmsg.JoinGroupResponse{Generation: -1}
		requireCode(t, conn.commitMetadata(outsider, longest), nil)
		requireCode(t, conn.commitMetadata(outsider, longest+"m"), kerr.OffsetMetadataTooLarge)
		fetched := conn.roundTrip(&kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{
			{Group: "billing", Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "payments", Partitions: []int32{0}}}},
			{Group: "billing", Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "scans", Partitions: []int32{0}}}},
		}}).(*kmsg.OffsetFetchResponse)
		if metadata := *fetched.Groups[0].Topics[1].Partitions[0].Metadata; metadata != expected {
			t.Errorf("at level %d the metadata is %.20q, expected %.20q", level, metadata, expected)
		}
	}
}

// fencedCursors calls the next of interruptions before each write, and then checks the write's fence.
type fencedCursors struct {
	memoryCursors
	state         kafkastate.State
	interruptions chan func()
}

func (f *fencedCursors) WriteCursor(ctx context.Context, write service.CursorWrite) (service.Cursor, error) {
	if len(f.interruptions) > 0 {
		(<-f.interruptions)()
	}
	if _, err := f.state.WriteState(ctx, service.StateWrite{Key: write.Name, Condition: write.Fence}); err != nil {
		return service.Cursor{}, err
	}
	return f.memoryCursors.WriteCursor(ctx, write)
}

func TestCommitIsRepeatedAfterAChangeOfTheGroupUnlessThatFencesItsSender(t *testing.T) {
	config, listener := newConfig(servicetest.NewLog()), openListener(t)
	cursors := &fencedCursors{state: config.Store.State, interruptions: make(chan func(), 1)}
	config.Backend.CursorStore = cursors
	startServer(t, listener, config)
	conn, other := dialServer(t, listener.Addr().String()), dialServer(t, listener.Addr().String())
	joined := conn.joinStatically("pod-0")
	cursors.interruptions <- func() {
		entry, membership, _ := config.Store.GetGroup(t.Context(), "billing")
		entry.CoordinatorName = "former"
		_, _ = config.Store.ReplaceGroup(t.Context(), entry, membership)
	}
	requireCode(t, conn.commitMetadata(joined, "repeated"), nil)
	cursors.interruptions <- func() { other.joinStatically("pod-0") }
	requireCode(t, conn.commitMetadata(joined, "fenced"), kerr.FencedInstanceID)
	if stored, _ := cursors.ListCursors(t.Context(), ""); stored[0].KafkaMetadata != "repeated" {
		t.Errorf("the cursor is %+v, expected the metadata of the first commit", stored[0])
	}
}
