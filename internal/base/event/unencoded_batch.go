package event

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// UnencodedBatch is the content of a batch before it is encoded.
type UnencodedBatch struct {
	Term        Term
	CommitIndex Index
	Timestamp   Timestamp
	// LatestTime, unless zero, is what Batch.GetLatestTime returns. It needs Appends and feature level 4.
	LatestTime Timestamp
	// FeatureLevel is the level that a reader of the batch must support. Zero means 1.
	// It is 1 with Appends, because clients of every release parse the batches that have events.
	FeatureLevel wire.FeatureLevel
	// The sizes of Appends total at most MaxBatchBytes-BatchHeaderBytes.
	Appends []Append
	// StateChanges are those of Appends.
	StateChanges StateChanges
	// ControlRecords are an alternative to Appends, with the same bound.
	ControlRecords []ControlRecord
	// FindPartitionCount, unless nil, gives the batch a partition summary, and key hashes if it is large. It returns the count of
	// a registered topic, or 0 for any topic, which only makes the summary longer. It must not block.
	FindPartitionCount func(topic string) int
}

// DetachedBatch is an encoded batch that lacks the header fields which depend on its predecessor.
type DetachedBatch []byte

// encodeBuffers is the reusable memory of UnencodedBatch.Encode.
type encodeBuffers struct {
	// prefix is the header and the directory.
	prefix, writerRuns, payloads, block []byte
	parts                               [][]byte
	directory                           directoryEncoder
}

var encodeBufferPool = sync.Pool{New: func() any { return new(encodeBuffers) }}

// BuildBatch encodes the uncompressed batch that follows previous.
func BuildBatch(previous LogPosition, term Term, commitIndex Index, timestamp Timestamp, appends []Append) Batch {
	draft := UnencodedBatch{Term: term, CommitIndex: commitIndex, Timestamp: timestamp, Appends: appends}
	return draft.Encode(CodecNone).AttachTo(previous)
}

// Encode does all the work that is proportional to the batch's size. It needs no other batch,
// so consecutive drafts can be encoded in parallel. Payloads that codec does not shrink are
// stored uncompressed.
func (d *UnencodedBatch) Encode(codec Codec) DetachedBatch {
	maxLength, payloadBytes, eventCount := BatchHeaderBytes+len(d.StateChanges.encoder.Buffer), 0, 0
	for i := range d.Appends {
		maxLength += d.Appends[i].Size()
		payloadBytes += len(d.Appends[i].Payload)
		eventCount += d.Appends[i].EventCount
	}
	if maxLength > MaxBatchBytes {
		panic(fmt.Sprintf("event: batch of %d bytes exceeds MaxBatchBytes", maxLength))
	}
	buffers := encodeBufferPool.Get().(*encodeBuffers)
	defer encodeBufferPool.Put(buffers)
	buffers.writerRuns = appendWriterRuns(buffers.writerRuns[:0], d.Appends)
	header := append(buffers.prefix[:0], make([]byte, BatchHeaderBytes)...)
	mayCompress := codec != CodecNone && isCompressible(d.Appends, payloadBytes)
	// The bound on maxLength leaves room for the hashes.
	listsKeys := mayCompress && d.FindPartitionCount != nil && eventCount >= minKeyHashEvents && maxLength <= MaxBatchBytes/2
	buffers.prefix = buffers.directory.appendDirectory(header, d, len(buffers.writerRuns), payloadBytes, listsKeys)
	directoryLength := len(buffers.prefix) - BatchHeaderBytes
	buffers.prefix = appendControlRecords(buffers.prefix, d.ControlRecords)
	buffers.parts = append(buffers.parts[:0], buffers.prefix)
	if mayCompress && buffers.compressPayloads(codec, d.Appends, payloadBytes) {
		buffers.parts = append(buffers.parts, buffers.block)
	} else {
		codec, buffers.parts = CodecNone, append(buffers.parts, buffers.writerRuns)
		for i := range d.Appends {
			buffers.parts = append(buffers.parts, d.Appends[i].Payload)
		}
	}
	// Unlike make, bytes.Join does not zero the memory first.
	batch := bytes.Join(buffers.parts, nil)
	clear(buffers.parts)

	order := binary.LittleEndian
	batch[versionField], batch[codecField] = byte(max(d.FeatureLevel, wire.FeatureLevel1)), byte(codec)
	order.PutUint32(batch[lengthField:], uint32(len(batch)))
	order.PutUint64(batch[termField:], uint64(d.Term))
	order.PutUint64(batch[timestampField:], uint64(d.Timestamp))
	order.PutUint64(batch[commitIndexField:], uint64(d.CommitIndex))
	order.PutUint32(batch[eventCountField:], uint32(eventCount))
	order.PutUint32(batch[directoryLengthField:], uint32(directoryLength))
	order.PutUint64(batch[bodyChecksumField:], xxh3.Hash(batch[BatchHeaderBytes:]))
	return batch
}

// compressPayloads fills block, and reports whether it saves enough to be worth decoding. It keeps each
// PayloadFrame whose appends are complete, and compresses the payloads between those frames.
func (b *encodeBuffers) compressPayloads(codec Codec, appends []Append, payloadBytes int) bool {
	payloadBytes += len(b.writerRuns)
	b.block = binary.LittleEndian.AppendUint32(b.block[:0], uint32(payloadBytes))
	b.payloads = append(b.payloads[:0], b.writerRuns...)
	for len(appends) > 0 {
		frame := appends[0].Frame
		if count := frame.countCoveredAppends(appends); count > 0 && codec == CodecZstd {
			b.block = append(codec.appendCompressed(b.block, b.payloads), frame.compressed...)
			b.payloads, appends = b.payloads[:0], appends[count:]
		} else {
			b.payloads, appends = append(b.payloads, appends[0].Payload...), appends[1:]
		}
	}
	b.block = codec.appendCompressed(b.block, b.payloads)
	return isWorthDecoding(len(b.block), payloadBytes)
}

// AttachTo completes the header in place, so that the batch follows previous. The timestamp is
// raised to previous's if it is lower.
func (detached DetachedBatch) AttachTo(previous LogPosition) Batch {
	batch, order := Batch(detached), binary.LittleEndian
	order.PutUint64(batch[indexField:], uint64(previous.Index+1))
	order.PutUint64(batch[firstOffsetField:], uint64(previous.EndOffset))
	order.PutUint64(batch[timestampField:], uint64(max(batch.Timestamp(), previous.Timestamp)))
	order.PutUint64(batch[previousChecksumField:], uint64(previous.Checksum))
	order.PutUint64(batch[checksumField:], xxh3.Hash(batch[:checksumField]))
	return batch
}
