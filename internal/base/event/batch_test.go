package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"
)

func drawEvent(t *rapid.T) Event {
	byteStrings := rapid.SliceOfN(rapid.Byte(), 0, 200)
	drawn := Event{Data: byteStrings.Draw(t, "data")}
	if rapid.Bool().Draw(t, "hasKey") {
		drawn.Key = byteStrings.Draw(t, "key")
	}
	for range rapid.IntRange(0, 2).Draw(t, "headerCount") {
		drawn.Headers = append(drawn.Headers, Header{Name: rapid.String().Draw(t, "name"), Value: byteStrings.Draw(t, "value")})
	}
	if drawn.Topic = rapid.SampledFrom([]string{"", "scans", "payments"}).Draw(t, "topic"); drawn.Topic != "" {
		drawn.ProducerPartition = NewProducerPartition(rapid.SampledFrom([]int32{-1, 0, MaxPartitionCount - 1}).Draw(t, "partition"))
	}
	return drawn
}

func TestBatchReturnsAnyRangeOfItsEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous := LogPosition{Index: 4, Term: 1, Checksum: 99, EndOffset: 5, Timestamp: 1000}
		from, end := Offset(rapid.IntRange(0, 20).Draw(t, "from")), Offset(rapid.IntRange(0, 30).Draw(t, "end"))
		var appends []Append
		var expected []Record
		offset := previous.EndOffset
		for i, events := range rapid.SliceOfN(rapid.SliceOfN(rapid.Custom(drawEvent), 1, 4), 0, 5).Draw(t, "appends") {
			request, err := NewAppend(fmt.Sprint("id-", i), "", events...)
			if err != nil {
				t.Fatal(err)
			}
			request.Writer = rapid.SampledFrom([]string{"", "depot-1", "depot-2"}).Draw(t, "writer")
			appends = append(appends, request)
			for index, current := range events {
				var position AppendPosition
				if len(events) > 1 {
					position = AppendPosition{Index: uint32(index), Count: uint32(len(events))}
				}
				if offset >= from && offset < end {
					expected = append(expected, Record{Event: current, Offset: offset, RequestID: request.RequestID, Timestamp: previous.Timestamp, Writer: request.Writer, AppendPosition: position})
				}
				offset++
			}
		}
		draft := UnencodedBatch{Term: 2, CommitIndex: 3, Timestamp: previous.Timestamp - 1, Appends: appends}
		batch, err := ParseBatch(draft.Encode(Codec(rapid.IntRange(0, 2).Draw(t, "codec"))).AttachTo(previous))
		if err != nil || !batch.Follows(previous) || batch.EndOffset() != offset || batch.CommitIndex() != 3 || !previous.IsBehind(batch.LogPosition()) {
			t.Fatalf("batch %x has an unexpected header, error %v", batch, err)
		}
		if records, err := batch.AppendRecords(nil, from, end); err != nil || !reflect.DeepEqual(records, expected) {
			t.Fatalf("records are %v, expected %v, error %v", records, expected, err)
		}
	})
}

func TestParseBatchDetectsEveryBitFlipAndTruncation(t *testing.T) {
	batch := BuildBatch(LogPosition{}, 1, 0, 1, []Append{newSampleAppend(t)})
	for bit := range 8 * len(batch) {
		damaged := slices.Clone(batch)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, input := range []Batch{damaged, batch[:bit/8]} {
			if _, err := ParseBatch(input); !errors.Is(err, ErrCorruptBatch) {
				t.Fatalf("bit %d: error is %v, expected ErrCorruptBatch", bit, err)
			}
		}
	}
}

func TestParseBatchesVerifiesTheChecksumChain(t *testing.T) {
	first := BuildBatch(LogPosition{}, 1, 0, 1, nil)
	second := BuildBatch(first.LogPosition(), 1, 0, 1, nil)
	if batches, err := ParseBatches(slices.Concat(first, second)); err != nil || len(batches) != 2 {
		t.Fatalf("parsed %d batches, error %v", len(batches), err)
	}
	if _, err := ParseBatches(slices.Concat(BuildBatch(LogPosition{}, 2, 0, 1, nil), second)); !errors.Is(err, ErrCorruptBatch) {
		t.Fatalf("error is %v, expected ErrCorruptBatch", err)
	}
}

// recomputeChecksums returns a copy of input that passes both checksums.
func recomputeChecksums(input []byte) []byte {
	if input = slices.Clone(input); len(input) >= BatchHeaderBytes {
		binary.LittleEndian.PutUint64(input[bodyChecksumField:], xxh3.Hash(input[BatchHeaderBytes:]))
		binary.LittleEndian.PutUint64(input[checksumField:], xxh3.Hash(input[:checksumField]))
	}
	return input
}

// The checksums are recomputed, so that mutations reach the directory and the events.
func FuzzParseBatch(f *testing.F) {
	f.Add([]byte(BuildBatch(LogPosition{}, 1, 0, 1, []Append{newSampleAppend(f), newSampleAppend(f)})), uint64(1))
	f.Add([]byte(BuildBatch(LogPosition{}, 1, 0, 1, []Append{newTopicAppend(f, "depot", "a", "a", ""), newSampleAppend(f)})), uint64(1))
	for _, codec := range []Codec{CodecS2, CodecZstd} {
		f.Add([]byte(encodeData(f, LogPosition{}, codec, slices.Repeat([]byte("repeated text"), 100))), uint64(0))
	}
	f.Fuzz(func(t *testing.T, input []byte, from uint64) {
		batches, _ := ParseBatches(recomputeChecksums(input))
		for _, batch := range batches {
			_ = slices.Collect(batch.IterateTopics)
			records, err := batch.AppendRecords(nil, Offset(from), math.MaxUint64)
			first := min(max(Offset(from), batch.FirstOffset()), batch.EndOffset())
			if err == nil && Offset(len(records)) != batch.EndOffset()-first {
				t.Fatalf("decoded %d records for offsets [%d, %d)", len(records), first, batch.EndOffset())
			}
		}
	})
}
