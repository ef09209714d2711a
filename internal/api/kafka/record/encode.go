package kafkarecord

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
)

// EncodedBatch is an uncompressed batch whose first record is at From, and whose last is before NextOffset.
type EncodedBatch struct {
	From, NextOffset event.Offset
	RecordCount      int
	Bytes            []byte
}

// Encoder builds batches for consumers. Set its exported fields before the first Add.
type Encoder struct {
	// Buffer is where the batches are appended.
	Buffer []byte
	// MaxBytes bounds each batch of more than one record.
	MaxBytes    int
	LeaderEpoch int32

	batches []EncodedBatch
	// header describes the open batch, which begins at Buffer[start], if it has records.
	header kmsg.RecordBatch
	start  int
}

// MaxTimestampLead is how far the time that consumers see may be ahead of the log's timestamp.
// Without that bound, any record of the log could be the answer to a search by time.
const MaxTimestampLead = time.Second

// GetTimestamp returns what consumers see as the time of record, in milliseconds: the producer's
// time within MaxTimestampLead, or else the log's.
func GetTimestamp(record *event.Record) int64 {
	logTime := int64(record.Timestamp) / int64(time.Millisecond)
	if record.ProducerTime.IsZero() {
		return logTime
	}
	return min(record.ProducerTime.UnixMilli(), logTime+MaxTimestampLead.Milliseconds())
}

// Add copies record, whose offset exceeds those of the previous ones by less than 2^31.
func (e *Encoder) Add(record *event.RecordView) {
	timestamp, header := GetTimestamp(&record.Record), &e.header
	_, versionBytes := formatVersion(record, new([20]byte))
	if len(e.Buffer)-e.start+record.Size()+versionBytes+MaxRecordOverheadBytes > e.MaxBytes {
		e.sealBatch()
	}
	if header.NumRecords == 0 {
		*header = newBatchHeader(record.Offset, e.LeaderEpoch, timestamp)
		e.start, e.Buffer = len(e.Buffer), append(e.Buffer, make([]byte, HeaderBytes)...)
	}
	header.LastOffsetDelta = int32(int64(record.Offset) - header.FirstOffset)
	e.Buffer = appendRecord(e.Buffer, record, timestamp-header.FirstTimestamp, header.LastOffsetDelta)
	header.MaxTimestamp = max(header.MaxTimestamp, timestamp)
	header.NumRecords++
}

// Finish returns the batches, which alias Buffer.
func (e *Encoder) Finish() []EncodedBatch {
	e.sealBatch()
	return e.batches
}

func (e *Encoder) sealBatch() {
	header, encoded := &e.header, e.Buffer[e.start:]
	if header.NumRecords == 0 {
		return
	}
	writeHeader(encoded, header)
	from := event.Offset(header.FirstOffset)
	e.batches = append(e.batches, EncodedBatch{From: from, NextOffset: from + event.Offset(header.LastOffsetDelta) + 1, RecordCount: int(header.NumRecords), Bytes: encoded})
	header.NumRecords = 0
}

// EncodeGap returns a batch without records, like those that Kafka's compaction leaves. It moves a consumer to nextOffset.
func EncodeGap(nextOffset event.Offset, leaderEpoch int32, isControlBatch bool) []byte {
	const controlAttribute = 0x20
	encoded, header := make([]byte, HeaderBytes), newBatchHeader(nextOffset-1, leaderEpoch, -1)
	if isControlBatch {
		header.Attributes = controlAttribute
	}
	writeHeader(encoded, &header)
	return encoded
}

func newBatchHeader(from event.Offset, leaderEpoch int32, timestamp int64) kmsg.RecordBatch {
	return kmsg.RecordBatch{
		FirstOffset: int64(from), PartitionLeaderEpoch: leaderEpoch, Magic: magic, FirstTimestamp: timestamp, MaxTimestamp: timestamp,
		ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
	}
}

// writeHeader fills the start of a batch whose records are encoded.
func writeHeader(encoded []byte, header *kmsg.RecordBatch) {
	header.Length = int32(len(encoded) - epochPosition)
	header.AppendTo(encoded[:0])
	binary.BigEndian.PutUint32(encoded[checksumPosition:], crc32.Checksum(encoded[attributesPosition:], getChecksumTable()))
}

func appendRecord(buffer []byte, source *event.RecordView, timestampDelta int64, offsetDelta int32) []byte {
	version, versionBytes := formatVersion(source, new([20]byte))
	headerCount := int32(source.CountHeaders() + min(versionBytes, 1))
	length := 1 + versionBytes + kbin.VarlongLen(timestampDelta) + kbin.VarintLen(offsetDelta) +
		getFieldSize(len(source.Key)) + getFieldSize(len(source.Data)) + kbin.VarintLen(headerCount)
	for header := range source.IterateHeaders {
		length += getFieldSize(len(getConsumerHeaderName(header))) + getFieldSize(len(header.Value))
	}
	buffer = append(kbin.AppendVarint(buffer, int32(length)), 0)
	buffer = kbin.AppendVarint(kbin.AppendVarlong(buffer, timestampDelta), offsetDelta)
	buffer = appendField(appendField(buffer, source.Key, source.Key == nil), source.Data, source.IsDataNull)
	buffer = kbin.AppendVarint(buffer, headerCount)
	for header := range source.IterateHeaders {
		buffer = appendField(kbin.AppendVarintString(buffer, getConsumerHeaderName(header)), header.Value, header.IsValueNull)
	}
	if version != nil {
		buffer = appendField(kbin.AppendVarintString(buffer, VersionHeader), version, false)
	}
	return buffer
}

func getConsumerHeaderName(header event.Header) string {
	if header.Name == RequestIDHeader {
		return OriginIDHeader
	}
	return header.Name
}

// getFieldSize also holds for null, because the lengths 0 and -1 both take one byte.
func getFieldSize(length int) int { return kbin.VarintLen(int32(length)) + length }

func appendField(buffer, value []byte, isNull bool) []byte {
	if isNull {
		return kbin.AppendVarint(buffer, -1)
	}
	return append(kbin.AppendVarint(buffer, int32(len(value))), value...)
}
