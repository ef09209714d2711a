package event

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Codec is the compression of a batch's payload block. Its values are part of the batch format.
// With CodecNone the block is the payloads themselves, and otherwise:
//
//	uncompressed length u32 | one S2 block, or one or more Zstandard frames
type Codec uint8

// The codecs. journal/decisions/compression.md compares them.
const (
	CodecNone Codec = iota
	CodecS2
	CodecZstd
)

var codecNames = []string{"none", "s2", "zstd"}

const (
	blockPrefixBytes = 4
	// minCompressedBlockBytes is the size below which compression saves too little to try.
	minCompressedBlockBytes = 512
	// A block is stored uncompressed unless compression saves 1/minSavingDivisor of it.
	minSavingDivisor = 8
	// decodeSlackBytes of spare capacity let the Zstandard decoder use its fastest copy loop.
	decodeSlackBytes = 32
)

func (c Codec) String() string { return codecNames[c] }

// MarshalText returns the codec's name.
func (c Codec) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText selects the codec with the given name.
func (c *Codec) UnmarshalText(name []byte) error {
	index := slices.Index(codecNames, string(name))
	if index < 0 {
		return fmt.Errorf("unknown codec %q; use zstd, s2 or none", name)
	}
	*c = Codec(index)
	return nil
}

// The constructors fail only for invalid options. The batch's own checksum replaces the frame's.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBatchBytes), zstd.WithDecodeAllCapLimit(true))
		return decoder
	}}
)

func isWorthDecoding(compressedBytes, payloadBytes int) bool {
	return compressedBytes <= payloadBytes-payloadBytes/minSavingDivisor
}

// appendCompressed appends one S2 block or one Zstandard frame to target, or nothing without payloads. c is not CodecNone.
func (c Codec) appendCompressed(target, payloads []byte) []byte {
	switch {
	case len(payloads) == 0:
		return target
	case c == CodecS2:
		target = slices.Grow(target, s2.MaxEncodedLen(len(payloads)))
		return target[:len(target)+len(s2.Encode(target[len(target):cap(target)], payloads))]
	}
	return appendZstdFrame(target, payloads)
}

func appendZstdFrame(target, payloads []byte) []byte {
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(payloads, target)
}

// decodeBlock fills target, which has the block's stated uncompressed length, and may overwrite
// its spare capacity. A block that decodes to any other length fails without allocating it.
func (c Codec) decodeBlock(target, block []byte) error {
	encoded := block[blockPrefixBytes:]
	if c != CodecS2 {
		return decodeZstdFrames(target, encoded)
	}
	if length, err := s2.DecodedLen(encoded); err == nil && length != len(target) {
		return fmt.Errorf("it states %d decoded bytes, expected %d", length, len(target))
	}
	_, err := s2.Decode(target, encoded)
	return err
}

func decodeZstdFrames(target, frames []byte) error {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	decoded, err := decoder.DecodeAll(frames, target[:0])
	if err == nil && len(decoded) != len(target) {
		return fmt.Errorf("it decodes to %d bytes, expected %d", len(decoded), len(target))
	}
	return err
}

// isCompressible counts the distinct byte values in a sample of the payloads, so that encrypted or
// compressed events cost under a microsecond a batch. payloadBytes is their total length.
func isCompressible(appends []Append, payloadBytes int) bool {
	// 16 runs of 32 random bytes have about 221 distinct values, and those of JSON about 60.
	const runCount, runBytes, maxDistinctCount = 16, 32, 190
	if payloadBytes < minCompressedBlockBytes {
		return false
	}
	var isPresent [256]byte
	start := 0
	for i := range appends {
		payload := appends[i].Payload
		for ; start < len(payload); start += payloadBytes / runCount {
			for _, value := range payload[start:min(start+runBytes, len(payload))] {
				isPresent[value] = 1
			}
		}
		start -= len(payload)
	}
	return bytes.Count(isPresent[:], []byte{1}) <= maxDistinctCount
}
