package event

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// buildKeyedBatch has one event for each of keys, in appends of up to three events.
func buildKeyedBatch(t rapid.TB, keys [][]byte, topic string, dataBytes int, hasFeatureLevel4 bool) Batch {
	draft := UnencodedBatch{Term: 1, Timestamp: 5}
	if hasFeatureLevel4 {
		draft.LatestTime, draft.FindPartitionCount = 9, func(string) int { return 4 }
	}
	for group := range slices.Chunk(keys, 3) {
		var events []Event
		for _, key := range group {
			events = append(events, Event{Key: key, Topic: topic, Data: bytes.Repeat([]byte("a"), dataBytes)})
		}
		request, err := NewAppend(fmt.Sprint(len(draft.Appends)), "", events...)
		if err != nil {
			t.Fatal(err)
		}
		draft.Appends = append(draft.Appends, request)
	}
	return draft.Encode(CodecZstd).AttachTo(LogPosition{EndOffset: 1000})
}

func TestKeyHashesEqualThoseOfTheDecodedEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.SampledFrom([][]byte{nil, {}, []byte("a"), []byte("parcel-7")}), minKeyHashEvents, 400).Draw(t, "keys")
		batch := buildKeyedBatch(t, keys, rapid.SampledFrom([]string{"", "scans"}).Draw(t, "topic"), 300, true)
		from, end := Offset(rapid.IntRange(990, 1100).Draw(t, "from")), Offset(rapid.IntRange(1100, 1500).Draw(t, "end"))
		var expected, actual [][2]uint64
		for record, err := range batch.Records(from, end) {
			if err != nil || !bytes.Equal(record.Key, keys[record.Offset-1000]) {
				t.Fatalf("the record is %+v with error %v", record, err)
			}
			if len(record.Key) > 0 {
				expected = append(expected, [2]uint64{uint64(record.Offset), HashKey(record.Key)})
			}
		}
		clear(batch.getPayloadBlock()) // Decompression would now fail.
		err := new(RecordDecoder).VisitKeyHashes(batch, from, end, func(offset Offset, hash uint64) { actual = append(actual, [2]uint64{uint64(offset), hash}) })
		if err != nil || !slices.Equal(actual, expected) || batch.GetLatestTime() != 9 {
			t.Fatalf("the hashes are %v with error %v, expected %v; the latest time is %d", actual, err, expected, batch.GetLatestTime())
		}
	})
}

func TestOnlyLargeBatchesOfLargeEventsListKeyHashes(t *testing.T) {
	for _, test := range []struct {
		eventCount, dataBytes      int
		hasFeatureLevel4, isListed bool
	}{{minKeyHashEvents, 300, true, true}, {minKeyHashEvents - 1, 300, true, false}, {minKeyHashEvents, 20, true, false}, {minKeyHashEvents, 300, false, false}} {
		batch := buildKeyedBatch(t, slices.Repeat([][]byte{[]byte("key")}, test.eventCount), "", test.dataBytes, test.hasFeatureLevel4)
		visitedCount := 0
		err := new(RecordDecoder).VisitKeyHashes(batch, 0, batch.EndOffset(), func(Offset, uint64) { visitedCount++ })
		if _, isListed := batch.findEntry(keyHashesKind); isListed != test.isListed || err != nil || visitedCount != test.eventCount {
			t.Errorf("%+v: isListed is %v, and %d keys were visited with error %v", test, isListed, visitedCount, err)
		}
	}
}

func TestKeyHashBeyondItsBatchIsAnError(t *testing.T) {
	batch := buildKeyedBatch(t, slices.Repeat([][]byte{[]byte("key")}, minKeyHashEvents), "", 300, true)
	list, _ := batch.findEntry(keyHashesKind)
	list[len(list)-keyHashBytes] |= 1
	if err := new(RecordDecoder).VisitKeyHashes(batch, 0, batch.EndOffset(), func(Offset, uint64) {}); !errors.Is(err, ErrCorruptBatch) {
		t.Fatalf("the error is %v, expected ErrCorruptBatch", err)
	}
}
