package kafkagroup

import (
	"runtime"
	"testing"
	"weak"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestConsumerDoesNotRetainTheFrameOfItsJoin(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		frame := make([]byte, 60_000)
		framePointer := weak.Make(&frame[0])
		request := &kmsg.JoinGroupRequest{
			Group: "g", MemberID: first.MemberID, InstanceID: first.InstanceID, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: frame[:4]}},
			SessionTimeoutMillis: int32(sessionTimeout.Milliseconds()), RebalanceTimeoutMillis: int32(rebalanceTimeout.Milliseconds()),
		}
		request.UnknownTags.Set(1, frame[4:8])
		_, err := f.JoinGroup(f.t.Context(), Client{}, request)
		f.expectError(err, nil)
		if runtime.GC(); framePointer.Value() != nil {
			f.t.Error("the consumer keeps the frame of its JoinGroup request in memory")
		}
	})
}
