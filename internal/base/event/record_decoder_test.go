package event

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
)

func decodeBatchRecords(decoder *RecordDecoder, batch Batch) (records []Record, err error) {
	for record, err := range decoder.IterateRecords(batch, 0, batch.LogPosition().EndOffset) {
		if err != nil {
			return records, err
		}
		records = append(records, record)
	}
	return records, nil
}

func TestRecordDecoderDecodesBatchesOfChangingSizeAndCodec(t *testing.T) {
	var decoder RecordDecoder
	var logPosition LogPosition
	for _, dataBytes := range []int{4096, MaxEventBytes, 1024, 100, 65536} {
		for _, codec := range []Codec{CodecZstd, CodecNone, CodecS2} {
			data := bytes.Repeat([]byte{byte(logPosition.EndOffset)}, dataBytes)
			batch := encodeData(t, logPosition, codec, data)
			records, err := decodeBatchRecords(&decoder, batch)
			if err != nil || len(records) != 1 || records[0].Offset != logPosition.EndOffset || !bytes.Equal(records[0].Data, data) {
				t.Fatalf("%s with %d bytes: got %d records and error %v, expected the event at offset %d", codec, dataBytes, len(records), err, logPosition.EndOffset)
			}
			logPosition = batch.LogPosition()
		}
	}
}

func TestRecordDecoderReturnsNoStaleRecordForACorruptBatch(t *testing.T) {
	for _, codec := range []Codec{CodecS2, CodecZstd} {
		var decoder RecordDecoder
		batch := encodeData(t, LogPosition{}, codec, make([]byte, 4096))
		if _, err := decodeBatchRecords(&decoder, batch); err != nil {
			t.Fatal(err)
		}
		binary.LittleEndian.PutUint32(batch.getPayloadBlock(), uint32(batch.getPayloadBytes())+1)
		if records, err := decodeBatchRecords(&decoder, batch); len(records) > 0 || !errors.Is(err, ErrCorruptBatch) {
			t.Errorf("%s: got %d records and error %v, expected only ErrCorruptBatch", codec, len(records), err)
		}
	}
}
