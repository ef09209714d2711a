package clientproto

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func listSampleRequests(t testing.TB) []Request {
	read := service.ReadRequest{From: 3, Since: servicetest.StartTime, Limit: 9, Wait: time.Second, Consistency: service.ConsistencyLeader, MinEndOffset: 7}
	return []Request{
		{Kind: KindAppend, ID: 1, Timeout: time.Second, Append: servicetest.NewAppend(t, "a", []byte("data"))},
		{Kind: KindRead, ID: 1 << 60, Timeout: time.Millisecond, Read: read},
		{Kind: KindTail, ID: 3, Timeout: time.Second, Read: service.ReadRequest{From: 300}},
		{Kind: KindFind, ID: 4, Timeout: time.Second, RequestID: "é"},
		{Kind: KindAssignVoter, ID: 5, Timeout: time.Second, Assignment: &service.AssignRequest{Slot: 2, IfGeneration: 3, Address: "a:1", Name: "v6", Zone: "b"}},
		{Kind: KindAttest, ID: 5, Timeout: time.Second, Attestation: service.AttestNotRestored},
		{Kind: KindGetCursor, ID: 7, Timeout: time.Second, Cursor: &service.CursorWrite{Name: "billing"}},
		{Kind: KindWriteCursor, ID: 8, Timeout: time.Second, Cursor: &service.CursorWrite{Name: "billing", NextOffset: 9, ExpectedVersion: new(event.Index(3))}},
		{Kind: KindCreateTopic, ID: 9, Timeout: time.Second, Topic: &service.Topic{Name: "scans", PartitionCount: 200}},
		{Kind: KindListTopics, ID: 10, Timeout: time.Second},
		{Kind: KindPing, ID: 6, Timeout: time.Second},
	}
}

func TestRequestsRoundTripAndRejectOtherLengths(t *testing.T) {
	for _, request := range listSampleRequests(t) {
		encoded := request.Encode(nil)
		for length := range len(encoded) + 2 {
			decoded, err := DecodeRequest(transport.Frame{Kind: request.Kind, Payload: append(encoded, 0)[:length]})
			if length == len(encoded) && (err != nil || !reflect.DeepEqual(decoded, request)) {
				t.Errorf("decoded %+v, expected %+v, error %v", decoded, request, err)
			}
			if length != len(encoded) && !errors.Is(err, problem.InvalidRequest) {
				t.Errorf("kind %d with %d of %d bytes: error is %v", request.Kind, length, len(encoded), err)
			}
		}
	}
}

func TestTimeoutIsDefaultedAndBounded(t *testing.T) {
	for sent, expected := range map[time.Duration]time.Duration{0: service.DefaultTimeout, 1: time.Millisecond, 1<<63 - 1: service.MaxTimeout} {
		request := Request{Kind: KindPing, Timeout: sent}
		if decoded, err := DecodeRequest(transport.Frame{Kind: KindPing, Payload: request.Encode(nil)}); err != nil || decoded.Timeout != expected {
			t.Errorf("timeout %s became %s, expected %s, error %v", sent, decoded.Timeout, expected, err)
		}
	}
}

func encodeSamplePage(t testing.TB, from, nextOffset byte) []byte {
	batch := event.BuildBatch(event.LogPosition{EndOffset: 5}, 1, 0, 0, []event.Append{servicetest.NewAppend(t, "a", []byte("data"))})
	return slices.Concat([]byte{1, from, nextOffset, 9, 0}, batch)
}

func TestDecodeReplyVerifiesPages(t *testing.T) {
	if _, err := DecodeReply(transport.Frame{Kind: KindPage, Payload: encodeSamplePage(t, 5, 6)}); err != nil {
		t.Fatal(err)
	}
	damaged := encodeSamplePage(t, 5, 6)
	damaged[len(damaged)-1]++
	for i, payload := range [][]byte{damaged, damaged[:5], encodeSamplePage(t, 4, 6), encodeSamplePage(t, 5, 7), encodeSamplePage(t, 6, 5)} {
		if _, err := DecodeReply(transport.Frame{Kind: KindPage, Payload: payload}); err == nil {
			t.Errorf("payload %d was accepted", i)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	for _, request := range append(listSampleRequests(f), listConditionalRequests()...) {
		f.Add(uint8(request.Kind), request.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		request, err := DecodeRequest(transport.Frame{Kind: transport.Kind(kind), Payload: payload})
		if errors.Is(err, problem.InvalidRequest) || errors.Is(err, problem.TooLarge) {
			return
		}
		again, secondError := DecodeRequest(transport.Frame{Kind: request.Kind, Payload: request.Encode(nil)})
		if err != nil || secondError != nil || !reflect.DeepEqual(again, request) {
			t.Fatalf("%+v encodes back to %+v, errors %v and %v", request, again, err, secondError)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	f.Add(uint8(KindPage), encodeSamplePage(f, 5, 6))
	f.Add(uint8(KindReceipt), []byte{1, 2, 3, 0})
	f.Add(uint8(KindProblem), []byte("\x01\x07lagging\x00"))
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		reply, err := DecodeReply(transport.Frame{Kind: transport.Kind(kind), Payload: payload})
		if err == nil && ((reply.Kind == KindProblem) != (reply.Err() != nil) || reply.Page.From > reply.Page.NextOffset) {
			t.Fatalf("inconsistent reply %+v", reply)
		}
	})
}
