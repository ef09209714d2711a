package kafkarecord

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/internal/base/event"
)

var sampleEvents = []event.Event{
	{Data: []byte("a"), Key: []byte{}, ProducerTime: event.NewProducerTime(5000), Headers: []event.Header{{Name: "n", IsValueNull: true}, {Name: "e"}}},
	{IsDataNull: true, ProducerTime: event.NewProducerTime(0)},
}

func encodeEvents(maxBytes int, events []event.Event) []EncodedBatch {
	encoder := Encoder{MaxBytes: maxBytes}
	for i, current := range events {
		encoder.Add(&event.RecordView{Record: event.Record{Event: current, Offset: event.Offset(i), Timestamp: event.Timestamp(time.Hour)}})
	}
	return encoder.Finish()
}

func replaceRecords(batch []byte, codec byte, records []byte) []byte {
	batch = slices.Concat(batch[:HeaderBytes], records)
	batch[attributesPosition+1] = codec
	binary.BigEndian.PutUint32(batch[lengthPosition:], uint32(len(batch)-epochPosition))
	binary.BigEndian.PutUint32(batch[checksumPosition:], crc32.Checksum(batch[attributesPosition:], getChecksumTable()))
	return batch
}

// compressBatch includes the stream formats of the Java client.
func compressBatch(batch []byte) map[string][]byte {
	records := batch[HeaderBytes:]
	var stream bytes.Buffer
	writer, _ := zstd.NewWriter(&stream)
	_, _ = writer.Write(records)
	_ = writer.Flush()
	writer.Close()
	variants := map[string][]byte{"xerial": replaceRecords(batch, codecSnappy, xerial.Encode(nil, records)), "zstd stream": replaceRecords(batch, codecZstd, stream.Bytes())}
	for name, codec := range map[string]kgo.CompressionCodec{"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()} {
		compressor, _ := kgo.DefaultCompressor(codec)
		compressed, codecType := compressor.Compress(new(bytes.Buffer), records)
		variants[name] = replaceRecords(batch, byte(codecType), compressed)
	}
	return variants
}

func convertBatch(encoded []byte) (event.Append, error) {
	batch, err := ParseHeader(encoded)
	if err != nil {
		return event.Append{}, err
	}
	appends, err := batch.ConvertToAppends(event.WholeLogTopic, 0, testDecoders)
	if err != nil {
		return event.Append{}, err
	}
	appends[0].RequestID = "id"
	return appends[0], appends[0].Validate()
}

func TestEveryCodecGivesTheSamePayload(t *testing.T) {
	largest := event.Event{ProducerTime: event.NewProducerTime(1)}
	largest.Data = make([]byte, event.MaxEventBytes-largest.Size())
	for _, events := range [][]event.Event{sampleEvents, slices.Repeat([]event.Event{largest}, 4)} {
		for name, batch := range compressBatch(encodeEvents(MaxBatchBytes, events)[0].Bytes) {
			if converted, err := convertBatch(batch); err != nil || !bytes.Equal(converted.Payload, event.AppendPayload(nil, events)) {
				t.Errorf("%s: the payload of %d events differs; error %v", name, len(events), err)
			}
		}
	}
}

func TestDecompressionStopsAtTheLimit(t *testing.T) {
	const decompressedBytes = 64 << 20
	for name, batch := range compressBatch(append(encodeEvents(MaxBatchBytes, sampleEvents)[0].Bytes, make([]byte, decompressedBytes)...)) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := convertBatch(batch)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, kerr.MessageTooLarge) || allocatedBytes > decompressedBytes/2 {
			t.Errorf("%s: allocated %d bytes and returned %v", name, allocatedBytes, err)
		}
	}
}

func TestEncoderSplitsAtMaxBytes(t *testing.T) {
	const maxBytes = 500
	events, next := slices.Repeat(sampleEvents, 100), event.Offset(0)
	events[50].Data = make([]byte, 2*maxBytes)
	for _, batch := range encodeEvents(maxBytes, events) {
		converted, err := convertBatch(batch.Bytes)
		if err != nil || batch.From != next || !bytes.Equal(converted.Payload, event.AppendPayload(nil, events[next:batch.NextOffset])) {
			t.Fatalf("the batch from offset %d does not have the events from %d; error %v", batch.From, next, err)
		}
		if next = batch.NextOffset; len(batch.Bytes) > maxBytes && converted.EventCount > 1 {
			t.Errorf("a batch of %d events has %d bytes", converted.EventCount, len(batch.Bytes))
		}
	}
	if int(next) != len(events) {
		t.Errorf("the batches end at offset %d, expected %d", next, len(events))
	}
}

func FuzzConvertToAppend(f *testing.F) {
	sample := encodeEvents(MaxBatchBytes, sampleEvents)[0].Bytes
	f.Add(sample)
	for _, batch := range compressBatch(sample) {
		f.Add(batch)
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		if len(batch) >= HeaderBytes {
			batch = replaceRecords(batch, batch[attributesPosition+1], batch[HeaderBytes:])
		}
		if converted, err := convertBatch(batch); err == nil && len(converted.Payload) > event.MaxPayloadBytes {
			t.Errorf("the payload has %d bytes", len(converted.Payload))
		}
	})
}
