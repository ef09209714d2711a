package feed

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

func FuzzDecodeFeedFrame(f *testing.F) {
	batch := buildBatch(f, event.LogPosition{}, 1, 2, 10)
	f.Add(uint8(kindBatches), []byte(batch))
	f.Add(uint8(kindBatches), []byte{})
	f.Add(uint8(kindPosition), encodeLogPosition(batch.LogPosition()))
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		_, batches, err := decodeFeedFrame(transport.Frame{Kind: transport.Kind(kind), Payload: payload})
		if err == nil && transport.Kind(kind) == kindBatches && feedplan.CountBytes(batches) != len(payload) {
			t.Fatalf("the batches cover %d of %d bytes", feedplan.CountBytes(batches), len(payload))
		}
	})
}

func FuzzDecodeFetchRequest(f *testing.F) {
	f.Add(fetchRequest{Query: feedplan.NewQuery(feedplan.AtOffset(7), 1000), priority: feedplan.PriorityUrgent}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		request, err := decodeFetchRequest(payload)
		if err != nil {
			return
		}
		decoded, err := decodeFetchRequest(request.encode())
		if err != nil || decoded != request || request.MaxBytes < 0 || request.MaxBytes > feedplan.ChunkBytes {
			t.Fatalf("%+v became %+v with error %v", request, decoded, err)
		}
	})
}

func FuzzDecodeFetchReply(f *testing.F) {
	batch := buildBatch(f, event.LogPosition{}, 1, 2, 10)
	f.Add(bytes.Join(fetchReply{logPosition: batch.LogPosition(), batches: []event.Batch{batch}}.encode(), nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		reply, err := decodeFetchReply(payload)
		if err != nil {
			return
		}
		if decoded, err := decodeFetchReply(bytes.Join(reply.encode(), nil)); err != nil || !reflect.DeepEqual(decoded, reply) {
			t.Fatalf("%+v became %+v with error %v", reply, decoded, err)
		}
	})
}

func TestCheckSelectionRejectsOtherBatches(t *testing.T) {
	first := buildBatch(t, event.LogPosition{Index: 4, EndOffset: 10}, 1, 2, 10)
	batches := []event.Batch{first, buildBatch(t, first.LogPosition(), 1, 2, 10)}
	for start, isValid := range map[feedplan.Position]bool{
		feedplan.AtIndex(4): false, feedplan.AtIndex(5): true, feedplan.AtIndex(6): false,
		feedplan.AtOffset(9): false, feedplan.AtOffset(11): true, feedplan.AtOffset(12): false,
		feedplan.AtTimestamp(50): true, feedplan.AtTimestamp(51): false,
	} {
		if err := checkSelection(feedplan.NewQuery(start, 1000), batches); (err == nil) != isValid {
			t.Errorf("start %s: error %v", start, err)
		}
	}
	if checkSelection(feedplan.NewQuery(feedplan.AtIndex(5), 1), batches) == nil {
		t.Error("two batches were accepted for MaxBytes 1")
	}
}
