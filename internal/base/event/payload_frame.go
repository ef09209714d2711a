package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"
)

// PayloadFrame is one Zstandard frame with the payloads of consecutive appends, as their sender compressed it.
// A batch that has those appends in that order, except for duplicates, stores the frame and does not compress them again.
type PayloadFrame struct {
	// AppendBytes is the total Append.Size of those appends.
	AppendBytes          int
	compressed, payloads []byte

	mutex sync.Mutex
	// duplicateEnds maps the start of each duplicate's payload in payloads to its end.
	duplicateEnds map[int]int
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

// locatePayload compares addresses, so a copied or replaced payload is not found.
func (f *PayloadFrame) locatePayload(payload []byte) (start int, isFound bool) {
	distance := uintptr(unsafe.Pointer(unsafe.SliceData(payload))) - uintptr(unsafe.Pointer(unsafe.SliceData(f.payloads)))
	return int(distance), distance < uintptr(len(f.payloads)) && len(payload) <= len(f.payloads)-int(distance)
}

// MarkDuplicate states that the log already has the append's request ID with the same payload. A batch may then keep
// that payload as padding, which reveals nothing that the original does not.
func (a *Append) MarkDuplicate() {
	if f := a.Frame; f != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if start, isFound := f.locatePayload(a.Payload); isFound {
			if f.duplicateEnds == nil {
				f.duplicateEnds = map[int]int{}
			}
			f.duplicateEnds[start] = start + len(a.Payload)
		}
	}
}

// hasOnlyDuplicates reports whether payloads[start:end] consists of the payloads of duplicates.
func (f *PayloadFrame) hasOnlyDuplicates(start, end int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for start < end && f.duplicateEnds[start] > start {
		start = f.duplicateEnds[start]
	}
	return start == end
}

// appendPaddings returns false unless the frame has the payloads of appends[first:end] in that order, and otherwise only
// up to maxPaddingBytes of duplicates, each of which can pad the append before it. It then appends those paddings.
func (f *PayloadFrame) appendPaddings(paddings []padding, appends []Append, first, end, maxPaddingBytes int) (extended []padding, isCovered bool) {
	extended, position := paddings, 0
	for i := first; i <= end; i++ {
		start, length, isFound := len(f.payloads), 0, true
		if i < end {
			start, isFound = f.locatePayload(appends[i].Payload)
			length = len(appends[i].Payload)
		}
		if !isFound {
			return paddings, false
		}
		if start != position {
			if maxPaddingBytes -= start - position; maxPaddingBytes < 0 || i == 0 || !f.hasOnlyDuplicates(position, start) || !appends[i-1].HasTopic() {
				return paddings, false
			}
			extended = append(extended, padding{appendIndex: i - 1, length: start - position})
		}
		position = start + length
	}
	return extended, true
}
