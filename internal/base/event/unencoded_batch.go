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
	// FindPartitionCount, unless nil, gives the batch a partition summary, key hashes if it is large, and paddings. It returns
	// the count of a registered topic, or 0 for any topic, which only makes the summary longer. It must not block.
	FindPartitionCount func(topic string) int
}

// DetachedBatch is an encoded batch that lacks the header fields which depend on its predecessor.
type DetachedBatch []byte

// encodeBuffers is the reusable memory of UnencodedBatch.Encode.
type encodeBuffers struct {
	// prefix is the header and the directory.
	prefix, writerRuns, payloads, block []byte
	paddings                            []padding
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
	// The bound on maxLength leaves room for the keys' hashes and the paddings.
	mayExtend := d.FindPartitionCount != nil && maxLength <= MaxBatchBytes/2
	isCompressed := codec != CodecNone && isCompressible(d.Appends, payloadBytes) && buffers.compressPayloads(codec, d.Appends, mayExtend)
	if !isCompressed {
		buffers.paddings = buffers.paddings[:0]
	}
	for _, added := range buffers.paddings {
		payloadBytes += added.length
	}
	listsKeys := isCompressed && mayExtend && eventCount >= minKeyHashEvents
	buffers.prefix = buffers.directory.appendDirectory(header, d, buffers.paddings, len(buffers.writerRuns), payloadBytes, listsKeys)
	directoryLength := len(buffers.prefix) - BatchHeaderBytes
	buffers.prefix = appendControlRecords(buffers.prefix, d.ControlRecords)
	buffers.parts = append(buffers.parts[:0], buffers.prefix)
	if isCompressed {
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

// compressPayloads fills block and paddings, and reports whether that saves enough to be worth decoding. It keeps
// each PayloadFrame whose appends are complete, and compresses the payloads between those frames.
func (b *encodeBuffers) compressPayloads(codec Codec, appends []Append, mayPad bool) bool {
	b.block, b.paddings = append(b.block[:0], make([]byte, blockPrefixBytes)...), b.paddings[:0]
	b.payloads = append(b.payloads[:0], b.writerRuns...)
	uncompressedBytes := 0
	for first, end := 0, 0; first < len(appends); first = end {
		frame, isKept := appends[first].Frame, false
		for end++; end < len(appends) && appends[end].Frame == frame; {
			end++
		}
		if frame != nil && codec == CodecZstd {
			maxPaddingBytes := 0
			if mayPad {
				maxPaddingBytes = len(frame.payloads) / maxPaddingDivisor
			}
			b.paddings, isKept = frame.appendPaddings(b.paddings, appends, first, end, maxPaddingBytes)
		}
		if isKept {
			uncompressedBytes += len(b.payloads) + len(frame.payloads)
			b.block, b.payloads = append(codec.appendCompressed(b.block, b.payloads), frame.compressed...), b.payloads[:0]
		}
		for i := first; i < end && !isKept; i++ {
			b.payloads = append(b.payloads, appends[i].Payload...)
		}
	}
	uncompressedBytes += len(b.payloads)
	b.block = codec.appendCompressed(b.block, b.payloads)
	binary.LittleEndian.PutUint32(b.block, uint32(uncompressedBytes))
	return isWorthDecoding(len(b.block), uncompressedBytes)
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
