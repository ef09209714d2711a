package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/klauspost/compress/zstd"
)

// PayloadFrame is one Zstandard frame with the payloads of consecutive appends, as their sender compressed it.
// A batch that has exactly those appends in that order stores the frame, and does not compress them again.
type PayloadFrame struct {
	// AppendBytes is the total Append.Size of those appends.
	AppendBytes          int
	compressed, payloads []byte
}

// Contains reports whether payload is part of the frame's memory. f may be nil.
func (f *PayloadFrame) Contains(payload []byte) bool {
	return f != nil && uintptr(unsafe.Pointer(unsafe.SliceData(payload)))-uintptr(unsafe.Pointer(unsafe.SliceData(f.payloads))) < uintptr(len(f.payloads))
}

// AppendPayloadFrame appends one frame with payloads to target. It returns false, and
// target unchanged, if a batch would store these payloads uncompressed.
func AppendPayloadFrame(target, payloads []byte) (extended []byte, isCompressed bool) {
	if !isCompressible([]Append{{Payload: payloads}}, len(payloads)) {
		return target, false
	}
	extended = appendZstdFrame(target, payloads)
	if !isWorthDecoding(len(extended)-len(target), len(payloads)) {
		return extended[:len(target)], false
	}
	return extended, true
}

// Decode fills payloads from compressed, and retains both. It may overwrite the spare capacity of payloads.
//
// It accepts only what decodes to the same bytes between other frames, with the decoder of every release.
// That decoder ignores trailing bytes and skippable frames, which would corrupt a batch or hide bytes in it.
func (f *PayloadFrame) Decode(payloads, compressed []byte) error {
	if err := checkFrameStructure(compressed, len(payloads)); err != nil {
		return err
	}
	if err := decodeZstdFrames(payloads, compressed); err != nil {
		return err
	}
	f.compressed, f.payloads = compressed, payloads
	return nil
}

// checkFrameStructure fails unless compressed is exactly one frame that states payloadBytes; see RFC 8878.
func checkFrameStructure(compressed []byte, payloadBytes int) error {
	const blockHeaderBytes, repeatedByteBlock = 3, 1
	var header zstd.Header
	blocks, err := header.DecodeAndStrip(compressed)
	switch {
	case err != nil:
		return err
	case header.Skippable || header.HasCheckSum || header.DictionaryID != 0 || header.WindowSize > MaxBatchBytes:
		return errors.New("the frame is skippable, or has a checksum, a dictionary or a window above the size of a batch")
	case !header.HasFCS || header.FrameContentSize != uint64(payloadBytes):
		return fmt.Errorf("the frame states %d decoded bytes, expected %d", header.FrameContentSize, payloadBytes)
	}
	for len(blocks) >= blockHeaderBytes {
		blockHeader := int(binary.LittleEndian.Uint16(blocks)) | int(blocks[2])<<16
		isLast, length := blockHeader&1 != 0, blockHeaderBytes+blockHeader>>3
		if blockHeader>>1&3 == repeatedByteBlock {
			length = blockHeaderBytes + 1
		}
		if isLast && length == len(blocks) {
			return nil
		}
		if isLast || length > len(blocks) {
			break
		}
		blocks = blocks[length:]
	}
	return errors.New("the frame does not end with its last block")
}

// countCoveredAppends returns how many of the first appends have exactly the frame's payloads, or 0. f may be nil.
// It compares addresses, so a dropped, moved or replaced payload ends the match.
func (f *PayloadFrame) countCoveredAppends(appends []Append) int {
	if f == nil {
		return 0
	}
	remaining := f.payloads
	for i := range appends {
		payload := appends[i].Payload
		if unsafe.SliceData(payload) != unsafe.SliceData(remaining) || len(payload) > len(remaining) {
			break
		}
		if remaining = remaining[len(payload):]; len(remaining) == 0 {
			return i + 1
		}
	}
	return 0
}
