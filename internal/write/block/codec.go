package block

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// The flags of an entry. Each but the last announces a field.
const (
	hasAfter = 1 << iota
	hasChain
	hasCondition
	// Without hasWriter or hasTimeout, the value is the previous entry's. Without hasOrigin, it is its successor.
	hasWriter
	hasTimeout
	hasOrigin
	isOnlyCopy
)

// Encoder holds reusable memory. The zero value is ready to use. A block is:
//
//	first ID u64 | send time u64 | indirect bool | bytes in flight uvarint | entry count uvarint | entry... | chunk...
//	entry  flags u8 | request ID bytes | event count uvarint | payload length uvarint | after bytes | chain.Position |
//	       conditions bytes | writer bytes | timeout µs uvarint | origin gateway bytes, and ID u64 unless those are empty
//	chunk  entry count uvarint | frame length uvarint | one Zstandard frame, or with length 0 the payloads themselves
type Encoder struct {
	payloads, frame []byte
}

// Encode writes block. With mayCompress it compresses a block of enough events, which costs the sender
// about 3 µs an event, and saves the leader most of that and three quarters of its incoming bytes.
func (e *Encoder) Encode(encoder *wire.Encoder, block *Block, mayCompress bool) {
	byteCount := 0
	for i := range block.Entries {
		byteCount += block.Entries[i].Append.Size()
	}
	encoder.Buffer = slices.Grow(encoder.Buffer, byteCount)
	encoder.PutUint64(uint64(block.FirstID))
	encoder.PutUint64(uint64(block.SendTime))
	encoder.PutBool(block.IsIndirect)
	encoder.PutUvarint(uint64(block.InFlightBytes))
	encoder.PutUvarint(uint64(len(block.Entries)))
	previous := new(Entry)
	for i := range block.Entries {
		encodeEntry(encoder, &block.Entries[i], previous)
		previous = &block.Entries[i]
	}
	isCompressed, eventCount := mayCompress && countFrameEntries(block.Entries, minFrameEventCount) > 0, minFrameEventCount
	if isCompressed && block.Entries[0].Append.HasTopic() {
		eventCount = paddedFrameEventCount
	}
	for entries := block.Entries; len(entries) > 0; {
		count := countFrameEntries(entries, eventCount)
		if !isCompressed || countFrameEntries(entries[count:], eventCount) == 0 {
			count = len(entries)
		}
		e.encodeChunk(encoder, entries[:count], isCompressed)
		entries = entries[count:]
	}
}

// countFrameEntries returns how many of the first entries have minEventCount events and minFrameBytes, or 0 if all of them have less.
func countFrameEntries(entries []Entry, minEventCount int) int {
	eventCount, byteCount := 0, 0
	for i := range entries {
		eventCount, byteCount = eventCount+entries[i].Append.EventCount, byteCount+len(entries[i].Append.Payload)
		if eventCount >= minEventCount && byteCount >= minFrameBytes {
			return i + 1
		}
	}
	return 0
}

func (e *Encoder) encodeChunk(encoder *wire.Encoder, entries []Entry, isCompressed bool) {
	encoder.PutUvarint(uint64(len(entries)))
	if isCompressed {
		e.payloads = appendPayloads(e.payloads[:0], entries)
		e.frame, isCompressed = event.AppendPayloadFrame(e.frame[:0], e.payloads)
	}
	if isCompressed {
		encoder.PutBytes(e.frame)
	} else {
		encoder.PutUvarint(0)
		encoder.Buffer = appendPayloads(encoder.Buffer, entries)
	}
	if cap(e.payloads) > MaxBytes {
		e.payloads, e.frame = nil, nil
	}
}

func appendPayloads(buffer []byte, entries []Entry) []byte {
	for i := range entries {
		buffer = append(buffer, entries[i].Append.Payload...)
	}
	return buffer
}

func encodeEntry(encoder *wire.Encoder, entry, previous *Entry) {
	request, flagsIndex := &entry.Append, len(encoder.Buffer)
	encoder.PutUint8(0)
	setFlag := func(flag byte, isSet bool) bool {
		if isSet {
			encoder.Buffer[flagsIndex] |= flag
		}
		return isSet
	}
	encoder.PutString(request.RequestID)
	encoder.PutUvarint(uint64(request.EventCount))
	encoder.PutUvarint(uint64(len(request.Payload)))
	if setFlag(hasAfter, request.After != "") {
		encoder.PutString(request.After)
	}
	if setFlag(hasChain, !entry.ChainPosition.IsZero()) {
		entry.ChainPosition.Encode(encoder)
	}
	if setFlag(hasCondition, request.Conditions != "") {
		encoder.PutString(string(request.Conditions))
	}
	if setFlag(hasWriter, request.Writer != previous.Append.Writer) {
		encoder.PutString(request.Writer)
	}
	if setFlag(hasTimeout, request.Timeout != previous.Append.Timeout) {
		encodeDuration(encoder, request.Timeout)
	}
	if setFlag(hasOrigin, !previous.Origin.Precedes(entry.Origin)) {
		if encoder.PutString(entry.Origin.Gateway); entry.Origin.Gateway != "" {
			encoder.PutUint64(uint64(entry.Origin.ID))
		}
	}
	setFlag(isOnlyCopy, request.IsOnlyCopy)
}

func encodeDuration(encoder *wire.Encoder, duration time.Duration) {
	encoder.PutUvarint(uint64(max(duration, 0).Microseconds()))
}

func decodeDuration(decoder *wire.Decoder) time.Duration {
	return time.Duration(min(decoder.ReadUvarint(), uint64(MaxTimeout.Microseconds()))) * time.Microsecond
}

// Decoder holds reusable memory. The zero value is ready to use.
type Decoder struct{ payloadLengths []int }

// Decode replaces block, reuses its Entries, and validates every append. The entries alias encoded,
// which must not change afterwards. It allocates only for compressed chunks.
func (d *Decoder) Decode(encoded []byte, block *Block) error {
	decoder := wire.NewDecoder(encoded)
	block.FirstID, block.SendTime, block.IsIndirect = ID(decoder.ReadUint64()), clock.Instant(decoder.ReadUint64()), decoder.ReadBool()
	block.InFlightBytes = int(min(decoder.ReadUvarint(), maxCreditBytes))
	count, payloadBytes := decoder.ReadCount(), 0
	if count == 0 || count > maxEntryCount {
		decoder.Failf("the block has %d entries, expected 1 to %d", count, maxEntryCount)
		return decoder.Err()
	}
	block.Entries, d.payloadLengths = slices.Grow(block.Entries[:0], count)[:count], d.payloadLengths[:0]
	previous := new(Entry)
	for i := range block.Entries {
		length := decodeEntry(decoder, &block.Entries[i], previous)
		payloadBytes, previous = payloadBytes+length, &block.Entries[i]
		d.payloadLengths = append(d.payloadLengths, length)
	}
	if count > 1 && payloadBytes > MaxBytes {
		decoder.Failf("the block's %d payloads have %d bytes, expected at most %d", count, payloadBytes, MaxBytes)
	}
	d.decodeChunks(decoder, block.Entries, payloadBytes)
	if err := decoder.Finish(); err != nil {
		return err
	}
	for i := range block.Entries {
		if err := block.Entries[i].Append.Validate(); err != nil {
			return fmt.Errorf("entry %d of the block: %w", i, err)
		}
	}
	return nil
}

func decodeEntry(decoder *wire.Decoder, entry, previous *Entry) (payloadLength int) {
	flags, request := decoder.ReadUint8(), &entry.Append
	*entry = Entry{Append: event.Append{Writer: previous.Append.Writer, Timeout: previous.Append.Timeout, IsOnlyCopy: flags&isOnlyCopy != 0}}
	request.RequestID, request.EventCount = decoder.ReadAliasedString(), int(min(decoder.ReadUvarint(), event.MaxPayloadBytes))
	length := decoder.ReadUvarint()
	if length > event.MaxPayloadBytes {
		decoder.Failf("an entry has a payload of %d bytes, expected at most %d", length, event.MaxPayloadBytes)
		return 0
	}
	if flags&hasAfter != 0 {
		request.After = decoder.ReadAliasedString()
	}
	if flags&hasChain != 0 {
		entry.ChainPosition = chain.DecodePosition(decoder)
	}
	if flags&hasCondition != 0 {
		request.Conditions = event.EncodedConditions(decoder.ReadAliasedString())
	}
	if flags&hasWriter != 0 {
		if request.Writer = decoder.ReadAliasedString(); len(request.Writer) > event.MaxWriterBytes {
			decoder.Failf("the writer has %d bytes, expected at most %d", len(request.Writer), event.MaxWriterBytes)
		}
	}
	if flags&hasTimeout != 0 {
		request.Timeout = decodeDuration(decoder)
	}
	if flags&hasOrigin != 0 {
		if entry.Origin.Gateway = decoder.ReadAliasedString(); entry.Origin.Gateway != "" {
			entry.Origin.ID = ID(decoder.ReadUint64())
		}
	} else if previous.Origin.Gateway != "" {
		entry.Origin = Origin{Gateway: previous.Origin.Gateway, ID: previous.Origin.ID + 1}
	}
	return int(length)
}

// decodeChunks sets the payloads of entries. All compressed chunks share one allocation.
func (d *Decoder) decodeChunks(decoder *wire.Decoder, entries []Entry, payloadBytes int) {
	var buffer []byte
	for lengths := d.payloadLengths; len(lengths) > 0 && decoder.Err() == nil; {
		count, compressed, chunkBytes := int(min(decoder.ReadUvarint(), maxEntryCount+1)), decoder.ReadBytes(), 0
		if count == 0 || count > len(lengths) {
			decoder.Failf("a chunk has %d entries, expected 1 to %d", count, len(lengths))
			return
		}
		for _, length := range lengths[:count] {
			chunkBytes += length
		}
		var payloads []byte
		var frame *event.PayloadFrame
		if len(compressed) == 0 {
			payloads = decoder.ReadRaw(chunkBytes)
		} else {
			if buffer == nil {
				buffer = make([]byte, payloadBytes+decodeSlackBytes)
			}
			frame = new(event.PayloadFrame)
			payloads, buffer = buffer[:chunkBytes], buffer[chunkBytes:]
			if err := frame.Decode(payloads, compressed); err != nil {
				decoder.Failf("a compressed chunk is invalid: %v", err)
			}
		}
		for i := 0; i < count && decoder.Err() == nil; i++ {
			request, length := &entries[i].Append, lengths[i]
			if request.Payload, payloads = payloads[:length:length], payloads[length:]; frame != nil {
				request.Frame = frame
				frame.AppendBytes += request.Size()
			}
		}
		entries, lengths, payloadBytes = entries[count:], lengths[count:], payloadBytes-chunkBytes
	}
}
