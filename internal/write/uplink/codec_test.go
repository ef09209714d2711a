package uplink

import (
	"reflect"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/write/forward"
)

var (
	exampleLogPosition    = event.LogPosition{Index: 1, Term: 2, Checksum: 3, EndOffset: 4, Timestamp: 5}
	exampleTransmissionID = forward.TransmissionID{Attempt: 1 << 60, Number: 3}
)

// fuzzCodec checks that the examples, and every message that decodes, survive a round trip.
func fuzzCodec[Message any](f *testing.F, encode func(*wire.Encoder, Message), decode func([]byte) (Message, error), examples ...Message) {
	checkRoundTrip := func(t testing.TB, message Message) []byte {
		var encoder wire.Encoder
		encode(&encoder, message)
		if decoded, err := decode(encoder.Buffer); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, message)
		}
		return encoder.Buffer
	}
	for _, example := range examples {
		f.Add(checkRoundTrip(f, example))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := decode(payload); err == nil {
			checkRoundTrip(t, message)
		}
	})
}

func FuzzDecodeAnnouncement(f *testing.F) {
	fuzzCodec(f, encodeAnnouncement, decodeAnnouncement,
		announcement{}, announcement{testClusterID, wire.FeatureLevel2, "a=host:1", 9, "", forward.Announcement{
			Leadership: service.Leadership{Term: 7, Leader: "a", HasQuorum: true, IsSuperseded: true, Commit: exampleLogPosition}, IsBusy: true,
		}})
}

func FuzzDecodeRequest(f *testing.F) {
	fuzzCodec(f, encodeRequest, decodeRequest,
		forward.Request{ID: exampleTransmissionID, Timeout: time.Second, Operation: forward.Operation{Kind: forward.KindConfirmCommit}},
		forward.Request{Operation: forward.Operation{Kind: forward.KindFindRequestAt, Append: event.Append{RequestID: "x"}, ExpectedOffset: 7}},
		forward.Request{IsIndirect: true, Operation: forward.Operation{Kind: forward.KindFindRequest, Append: event.Append{RequestID: "x"}}},
		forward.Request{Operation: forward.Operation{Kind: forward.KindConfirmCommit}})
}

func FuzzDecodeReply(f *testing.F) {
	fuzzCodec(f, encodeReply, decodeReply,
		forward.Reply{ID: exampleTransmissionID, Outcome: forward.Outcome{Receipt: event.Receipt{Offset: 7, Count: 2, Duplicate: true}}},
		forward.Reply{Outcome: forward.Outcome{Commit: exampleLogPosition}},
		forward.Reply{Outcome: forward.Outcome{Problem: &problem.Error{Code: problem.Overloaded, Detail: "retry later"}}})
}
