// Package kafkarecord converts between events and Kafka's record batches of magic 2.
//
//	batch:   0 base offset i64 | length of the rest i32 | leader epoch i32
//	        16 magic i8 = 2 | CRC-32C of the rest u32
//	        21 attributes i16 | last offset delta i32 | base timestamp i64 | max timestamp i64
//	        43 producer ID i64 | producer epoch i16 | base sequence i32 | record count i32
//	        61 records, compressed as a whole
//	record: length | attributes i8 | timestamp delta | offset delta | key | value | header count | (name | value)...
//
// Fixed-width integers are big-endian, and the others are zigzag varints. A byte string is a
// length and the bytes, or the length -1 for null.
package kafkarecord

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	lengthPosition     = 8
	epochPosition      = 12
	magicPosition      = 16
	checksumPosition   = 17
	attributesPosition = 21
	magic              = 2

	// HeaderBytes is the size of a batch without records.
	HeaderBytes = 61

	codecMask = 0x07
	// transactionMask covers the attributes of transactional batches and of their markers.
	transactionMask = 0x30

	minRecordBytes = 7
	// maxTopicOverheadBytes bounds what a topic and its partition take in a payload, beyond the name.
	maxTopicOverheadBytes = 8
	// MaxRecordOverheadBytes bounds what a record takes beyond its event's size.
	MaxRecordOverheadBytes = 32
	// MaxBatchBytes bounds a batch, before and after decompression.
	MaxBatchBytes = event.MaxAppendBytes + MaxRecordOverheadBytes*event.MaxAppendEvents
)

// getChecksumTable is lazy, so that a member without Kafka clients builds no table for them.
var getChecksumTable = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

// Batch is a producer's batch of which only the header has been read.
type Batch struct {
	// Header has no Records, and its Length is not the batch's.
	Header  kmsg.RecordBatch
	encoded []byte
}

// ParseHeader accepts any prefix of a batch that has the header. Its errors wrap a *kerr.Error.
func ParseHeader(encoded []byte) (Batch, error) {
	if len(encoded) > magicPosition && encoded[magicPosition] != magic {
		return Batch{}, fmt.Errorf("the records have magic %d; set the client's protocol version to 0.11 or later: %w", encoded[magicPosition], kerr.UnsupportedForMessageFormat)
	}
	if len(encoded) < HeaderBytes {
		return Batch{}, fmt.Errorf("the batch has %d bytes, and its header needs %d: %w", len(encoded), HeaderBytes, kerr.InvalidRecord)
	}
	batch, header := Batch{encoded: encoded}, [HeaderBytes]byte(encoded)
	binary.BigEndian.PutUint32(header[lengthPosition:], HeaderBytes-epochPosition)
	return batch, batch.Header.ReadFrom(header[:])
}

// ConvertToAppends returns an append for each record with a RequestIDHeader, and one without a RequestID for
// each run of other records. The caller names those, and validates all. Equal records give equal payloads, whatever
// their codec and base timestamp. The result does not alias the batch. Errors are *problem.Error, or wrap a *kerr.Error.
func (b *Batch) ConvertToAppends(topic string, partition int32, decoders budget.DecoderSlots) (appends []event.Append, err error) {
	err = b.readRecords(decoders, func(records []byte) error {
		appends, err = b.convertRecords(records, &event.Event{Topic: topic, ProducerPartition: event.NewProducerPartition(partition)})
		return err
	})
	return appends, err
}

// MeasureRecords returns the bytes of the records before compression. For an invalid batch it returns those after the header.
func (b *Batch) MeasureRecords(decoders budget.DecoderSlots) int {
	byteCount := len(b.encoded) - HeaderBytes
	if b.Header.Attributes&codecMask != codecNone {
		_ = b.readRecords(decoders, func(records []byte) error { // ConvertToAppends reports the error.
			byteCount = len(records)
			return nil
		})
	}
	return byteCount
}

// readRecords passes the decompressed records to read, which must not retain them.
func (b *Batch) readRecords(decoders budget.DecoderSlots, read func(records []byte) error) error {
	if err := b.validate(); err != nil {
		return err
	}
	decoders.Acquire()
	defer decoders.Release()
	records := b.encoded[HeaderBytes:]
	if codec := b.Header.Attributes & codecMask; codec != codecNone {
		current := decompressors.Get().(*decompressor)
		defer decompressors.Put(current)
		var err error
		if records, err = current.decompress(codec, records); err != nil {
			return err
		}
	}
	return read(records)
}

func (b *Batch) validate() error {
	switch byteCount := int(binary.BigEndian.Uint32(b.encoded[lengthPosition:])) + epochPosition; {
	case byteCount > MaxBatchBytes || b.Header.NumRecords > event.MaxKafkaAppendEvents:
		return fmt.Errorf("the batch has %d bytes and %d records, and the limits are %d and %d; lower the producer's batch size: %w",
			byteCount, b.Header.NumRecords, event.MaxAppendBytes, event.MaxKafkaAppendEvents, kerr.MessageTooLarge)
	case byteCount != len(b.encoded) || b.Header.NumRecords < 1:
		return fmt.Errorf("the partition has %d bytes, and its first batch %d bytes and %d records; send one batch that is not empty: %w",
			len(b.encoded), byteCount, b.Header.NumRecords, kerr.InvalidRecord)
	case crc32.Checksum(b.encoded[attributesPosition:], getChecksumTable()) != uint32(b.Header.CRC):
		return kerr.CorruptMessage
	case b.Header.Attributes&transactionMask != 0:
		return fmt.Errorf("the batch is part of a transaction; remove transactional.id: %w", kerr.InvalidRecord)
	}
	return nil
}

// convertRecords does not use kmsg.Record, which allocates 40 bytes for each header that a record
// claims to have. It decodes one event at a time, because all of them can take ten times their payload.
func (b *Batch) convertRecords(records []byte, current *event.Event) ([]event.Append, error) {
	if len(records) < minRecordBytes*int(b.Header.NumRecords) {
		return nil, fmt.Errorf("%d bytes cannot hold %d records: %w", len(records), b.Header.NumRecords, kerr.InvalidRecord)
	}
	// An event has a whole time where a record has a difference, but fewer other fields.
	var splitter appendSplitter
	splitter.builder.Reset(make([]byte, 0, len(records)+4*int(b.Header.NumRecords)+len(current.Topic)+maxTopicOverheadBytes))
	remaining := kbin.Reader{Src: records}
	remainingHeaderCount := event.MaxAppendBytes / event.HeaderOverheadBytes
	for i := range b.Header.NumRecords {
		record := kbin.Reader{Src: remaining.VarintBytes()}
		record.Int8()
		current.ProducerTime = event.NewProducerTime(b.Header.FirstTimestamp + record.Varlong())
		record.Varint()
		current.Key, current.Data = record.VarintBytes(), record.VarintBytes()
		current.IsDataNull = current.Data == nil
		headerCount := max(int(record.VarintArrayLen()), 0)
		if remainingHeaderCount -= headerCount; remainingHeaderCount < 0 {
			return nil, fmt.Errorf("the batch has over %d headers; split it: %w", event.MaxAppendBytes/event.HeaderOverheadBytes, kerr.MessageTooLarge)
		}
		if headerCount > event.MaxEventHeaders {
			return nil, fmt.Errorf("record %d has %d headers and the limit is %d; send a smaller record: %w", i, headerCount, event.MaxEventHeaders, kerr.MessageTooLarge)
		}
		current.Headers = slices.Grow(current.Headers[:0], headerCount)[:headerCount]
		for j := range current.Headers {
			name, value := record.UnsafeVarintString(), record.VarintBytes()
			current.Headers[j] = event.Header{Name: name, Value: value, IsValueNull: value == nil}
		}
		if !record.Ok() || len(record.Src) > 0 {
			return nil, fmt.Errorf("record %d does not match its length: %w", i, kerr.InvalidRecord)
		}
		if err := splitter.addEvent(current); err != nil {
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
	}
	if len(remaining.Src) > 0 {
		return nil, fmt.Errorf("%d bytes follow the last of %d records: %w", len(remaining.Src), b.Header.NumRecords, kerr.InvalidRecord)
	}
	return splitter.finishAppends(), nil
}
