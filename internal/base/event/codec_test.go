package event

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"testing"
)

func encodeData(t testing.TB, previous LogPosition, codec Codec, data []byte) Batch {
	request, err := NewAppend(fmt.Sprint("id-", previous.EndOffset), "", Event{Data: data})
	if err != nil {
		t.Fatal(err)
	}
	draft := UnencodedBatch{Term: 1, Appends: []Append{request}}
	return draft.Encode(codec).AttachTo(previous)
}

func TestOnlyCompressiblePayloadsAreCompressed(t *testing.T) {
	random := make([]byte, MaxEventBytes)
	_, _ = rand.Read(random)
	for _, codec := range []Codec{CodecS2, CodecZstd} {
		for _, test := range []struct {
			data     []byte
			expected Codec
		}{{make([]byte, MaxEventBytes), codec}, {make([]byte, 100), CodecNone}, {random, CodecNone}} {
			batch, plain := encodeData(t, LogPosition{}, codec, test.data), encodeData(t, LogPosition{}, CodecNone, test.data)
			if batch.Codec() != test.expected || len(batch) > len(plain) || batch.UncompressedLength() != len(plain) {
				t.Errorf("%s encoded %d bytes as %d of %s, expected %s", codec, len(plain), len(batch), batch.Codec(), test.expected)
			}
		}
	}
}

func TestWrongUncompressedLengthIsCorruption(t *testing.T) {
	for _, codec := range []Codec{CodecS2, CodecZstd} {
		batch := encodeData(t, LogPosition{}, codec, make([]byte, MaxEventBytes))
		actual := uint32(batch.getPayloadBytes())
		for _, stated := range []uint32{0, 100, actual - 1, actual + 1, MaxBatchBytes, math.MaxUint32} {
			binary.LittleEndian.PutUint32(batch.getPayloadBlock(), stated)
			parsed, err := ParseBatch(recomputeChecksums(batch))
			if err == nil {
				_, err = parsed.AppendRecords(nil, 0, 1)
			}
			if !errors.Is(err, ErrCorruptBatch) {
				t.Errorf("%s with stated length %d: error is %v, expected ErrCorruptBatch", codec, stated, err)
			}
		}
	}
}

func TestIterateRecordsKeepsTheOrderOfBatchesDecodedInParallel(t *testing.T) {
	var batches []Batch
	var logPosition LogPosition
	getData := func(offset Offset) []byte { return bytes.Repeat([]byte{byte(offset)}, bytesPerDecoder/2) }
	for offset := range Offset(30) {
		batches = append(batches, encodeData(t, logPosition, Codec(offset%3), getData(offset)))
		logPosition = batches[offset].LogPosition()
	}
	next := Offset(2)
	for record, err := range IterateRecords(batches, next, 28) {
		if err != nil || record.Offset != next || !bytes.Equal(record.Data, getData(next)) {
			t.Fatalf("got offset %d and error %v, expected the event at offset %d", record.Offset, err, next)
		}
		next++
	}
	if next != 28 {
		t.Errorf("the iteration ended at offset %d, expected 28", next)
	}
	if count := len(LimitUncompressedBytes(batches, 2*bytesPerDecoder)); count != 4 {
		t.Errorf("LimitUncompressedBytes returned %d batches, expected 4", count)
	}
}
