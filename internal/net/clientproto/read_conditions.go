package clientproto

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// hasSecondPart reports whether request has a condition of the second part of its encoding.
func hasSecondPart(request *service.ReadRequest) bool {
	filter := &request.Filter
	return filter.Key != nil || filter.HasTopic() || filter.HasPartitions() || !request.Until.IsZero()
}

// encodeReadConditions ends a read or a tail with its filter and its Until:
//
//	first part   key prefix bytes | header count uvarint | (name bytes, has value bool, [value bytes])...
//	second part  has key bool | [key bytes] | topic bytes | partition count uvarint |
//	             index count uvarint | index uvarint... | has until bool | [until, Unix ns i64]
//
// Trailing parts without a condition are omitted.
func encodeReadConditions(encoder *wire.Encoder, request *service.ReadRequest) {
	filter, needsSecondPart := request.Filter, hasSecondPart(request)
	if filter.IsZero() && !needsSecondPart {
		return
	}
	encoder.PutBytes(filter.KeyPrefix)
	encoder.PutUvarint(uint64(len(filter.Headers)))
	for _, header := range filter.Headers {
		encoder.PutString(header.Name)
		encodeOptionalBytes(encoder, header.Value)
	}
	if !needsSecondPart {
		return
	}
	encodeOptionalBytes(encoder, filter.Key)
	encoder.PutString(filter.Topic)
	encoder.PutUvarint(uint64(filter.Partitions.Count))
	encoder.PutUvarint(uint64(len(filter.Partitions.Indexes)))
	for _, index := range filter.Partitions.Indexes {
		encoder.PutUvarint(uint64(index))
	}
	encodeOptionalTime(encoder, request.Until)
}

// decodeReadConditions sets request.Filter, which aliases the decoder's buffer, and request.Until.
func decodeReadConditions(decoder *wire.Decoder, request *service.ReadRequest) {
	if decoder.Len() == 0 {
		return
	}
	filter := &request.Filter
	if prefix := decoder.ReadBytes(); len(prefix) > 0 {
		filter.KeyPrefix = prefix
	}
	for range decodeBoundedCount(decoder, "headers", event.MaxFilterHeaders) {
		filter.Headers = append(filter.Headers, event.Header{Name: decoder.ReadString(), Value: decodeOptionalBytes(decoder)})
	}
	if decoder.Len() == 0 {
		if filter.IsZero() {
			decoder.Failf("the filter has no condition; omit it")
		}
		return
	}
	filter.Key, filter.Topic = decodeOptionalBytes(decoder), decoder.ReadString()
	filter.Partitions.Count = int(min(decoder.ReadUvarint(), math.MaxInt32))
	for range decodeBoundedCount(decoder, "partition indexes", event.MaxPartitionCount) {
		filter.Partitions.Indexes = append(filter.Partitions.Indexes, event.Partition(min(decoder.ReadUvarint(), math.MaxInt32)))
	}
	if request.Until = decodeOptionalTime(decoder); !hasSecondPart(request) {
		decoder.Failf("the second part of the filter has no condition; omit it")
	}
}

func decodeBoundedCount(decoder *wire.Decoder, elementName string, maxCount int) int {
	count := decoder.ReadCount()
	if count > maxCount {
		decoder.Failf("the filter has %d %s; use at most %d", count, elementName, maxCount)
		return 0
	}
	return count
}

func encodeOptionalBytes(encoder *wire.Encoder, value []byte) {
	if encoder.PutBool(value != nil); value != nil {
		encoder.PutBytes(value)
	}
}

func decodeOptionalBytes(decoder *wire.Decoder) []byte {
	if !decoder.ReadBool() {
		return nil
	}
	return decoder.ReadBytes()
}

func encodeOptionalTime(encoder *wire.Encoder, value time.Time) {
	if encoder.PutBool(!value.IsZero()); !value.IsZero() {
		encoder.PutUint64(uint64(value.UnixNano()))
	}
}

func decodeOptionalTime(decoder *wire.Decoder) time.Time {
	if !decoder.ReadBool() {
		return time.Time{}
	}
	return event.Timestamp(decoder.ReadUint64()).Time()
}
