package kafkagroup

import (
	"runtime"
	"testing"
	"weak"
)

func TestConsumerDoesNotRetainTheFrameOfItsJoin(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		frame := make([]byte, 60_000)
		framePointer := weak.Make(&frame[0])
		request := f.newJoinRequest(first)
		request.Protocols[0].Metadata = frame[:4]
		request.UnknownTags.Set(1, frame[4:8])
		_, err := f.JoinGroup(f.t.Context(), Client{}, request)
		f.expectError(err, nil)
		if runtime.GC(); framePointer.Value() != nil {
			f.t.Error("the consumer keeps the frame of its JoinGroup request in memory")
		}
	})
}
