package segment

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A segment file is a header, consecutive records, and preallocated zeros.
//
//	header   0 "QLSG" | version u32
//	         8 cluster ID
//	        24 salt u64
//	        32 XXH3 of bytes 0 to 31
//
//	record   0 "QLRC" | unsynced count u32
//	         8 salt u64
//	        16 previous batch's term u64
//	        24 previous batch's timestamp i64
//	        32 XXH3 of bytes 0 to 31, seeded with the batch's checksum XOR the record's position
//	        40 event.Batch, which has its own header and body checksums
//
// The batch's index minus the unsynced count is an index that was durable before the record
// could be found. Bad bytes at or below any record's such index are damage; above all of them
// they are a torn write.
//
// The previous term and timestamp complete the log position before the batch, so that it is known even
// if the previous batch is damaged.
//
// The salt is the same throughout a file and unknown to producers. After bad bytes a scanner
// searches for the next record, and without the salt it could accept one forged inside an event.
//
// Later versions must keep the header's magic, version and checksum in these positions.
const (
	headerBytes       = 40
	recordHeaderBytes = 40
	recordSaltField   = 8
	checksumField     = 32
	minRecordBytes    = recordHeaderBytes + event.BatchHeaderBytes

	headerMagic   = "QLSG"
	recordMagic   = "QLRC"
	formatVersion = 1
)

type header struct {
	// isIntact is false, and the other fields are zero, if a decoded header failed verification.
	isIntact  bool
	clusterID event.ClusterID
	salt      uint64
}

func appendHeader(buffer []byte, clusterID event.ClusterID, salt uint64) []byte {
	encoder := wire.Encoder{Buffer: append(buffer, headerMagic...)}
	encoder.PutUint32(formatVersion)
	clusterID.Encode(&encoder)
	encoder.PutUint64(salt)
	encoder.PutUint64(xxh3.Hash(encoder.Buffer[len(buffer):]))
	return encoder.Buffer
}

// decodeHeader returns an error only for an intact header of another version, which must not
// be mistaken for damage and overwritten.
func decodeHeader(buffer []byte) (header, error) {
	decoder := wire.NewDecoder(buffer)
	magic, version := decoder.ReadRaw(len(headerMagic)), decoder.ReadUint32()
	decoded := header{isIntact: true, clusterID: event.DecodeClusterID(decoder), salt: decoder.ReadUint64()}
	checksum := decoder.ReadUint64()
	if decoder.Err() != nil || string(magic) != headerMagic || checksum != xxh3.Hash(buffer[:checksumField]) {
		return header{}, nil
	}
	if version != formatVersion {
		return header{}, wire.NewFormatError("segment version is %d, expected %d", version, formatVersion)
	}
	return decoded, nil
}

type record struct {
	batch       event.Batch
	previous    event.LogPosition
	position    int64
	syncedIndex event.Index
	salt        uint64
}

func getRecordBytes(batch event.Batch) int64 { return recordHeaderBytes + int64(len(batch)) }

func (r *record) getEndPosition() int64 { return r.position + getRecordBytes(r.batch) }

func hashRecordHeader(buffer []byte, batch event.Batch, position int64) uint64 {
	return xxh3.HashSeed(buffer[:checksumField], uint64(batch.Checksum())^uint64(position))
}

func (r *record) appendTo(buffer []byte) []byte {
	encoder := wire.Encoder{Buffer: append(buffer, recordMagic...)}
	encoder.PutUint32(uint32(r.batch.Index() - min(r.syncedIndex, r.batch.Index())))
	encoder.PutUint64(r.salt)
	encoder.PutUint64(uint64(r.previous.Term))
	encoder.PutUint64(uint64(r.previous.Timestamp))
	encoder.PutUint64(hashRecordHeader(encoder.Buffer[len(buffer):], r.batch, r.position))
	return append(encoder.Buffer, r.batch...)
}

// parseRecordLength verifies the record and batch headers at the start of buffer.
func parseRecordLength(buffer []byte, position int64) (length int, err error) {
	if len(buffer) < minRecordBytes ||
		binary.LittleEndian.Uint64(buffer[checksumField:]) != hashRecordHeader(buffer, buffer[recordHeaderBytes:], position) {
		return 0, vfs.ErrCorrupt
	}
	batchLength, err := event.ParseBatchLength(buffer[recordHeaderBytes:])
	return recordHeaderBytes + batchLength, err
}

// parseRecord verifies the whole record at the start of buffer. Its batch aliases buffer.
func parseRecord(buffer []byte, position int64) (parsed record, isValid bool) {
	if _, err := parseRecordLength(buffer, position); err != nil {
		return record{}, false
	}
	batch, err := event.ParseBatch(buffer[recordHeaderBytes:])
	if err != nil {
		return record{}, false
	}
	decoder := wire.NewDecoder(buffer[len(recordMagic):])
	return record{
		batch:       batch,
		position:    position,
		syncedIndex: batch.Index() - event.Index(decoder.ReadUint32()),
		salt:        decoder.ReadUint64(),
		previous: event.LogPosition{
			Index:     batch.Index() - 1,
			Term:      event.Term(decoder.ReadUint64()),
			Timestamp: event.Timestamp(decoder.ReadUint64()),
			Checksum:  batch.PreviousChecksum(),
			EndOffset: batch.FirstOffset(),
		},
	}, true
}

// hasRoomFor reports whether batch belongs at position or starts the next segment. A batch
// larger than segmentBytes gets a segment to itself.
func hasRoomFor(batch event.Batch, position, segmentBytes int64) bool {
	return position == headerBytes || position+getRecordBytes(batch) <= segmentBytes
}

// splitFitting separates the batches that belong in a segment, from position on, from the rest.
func splitFitting(batches []event.Batch, position, segmentBytes int64) (fitting, remaining []event.Batch) {
	count := 0
	for ; count < len(batches) && hasRoomFor(batches[count], position, segmentBytes); count++ {
		position += getRecordBytes(batches[count])
	}
	return batches[:count], batches[count:]
}
