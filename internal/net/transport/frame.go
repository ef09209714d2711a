// Package transport carries checksummed frames over TCP. One port serves clients and members:
// the handshake names the channel, and so the protocol that the frames belong to.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A frame:
//
//	payload length u32 | CRC-32C of kind and payload u32 | kind u8 | payload
const (
	frameHeaderBytes = 9
	checksumField    = 4
	kindField        = 8

	// MaxPayloadBytes bounds a frame's payload. It leaves capacity for the largest batch.
	MaxPayloadBytes = 8 << 20
	// MaxUplinkPayloadBytes replaces it on ChannelUplink, where one reply holds the whole replicated
	// state. That exceeds MaxPayloadBytes only from feature level 2.
	MaxUplinkPayloadBytes = 16 << 20
	// MaxReplyPayloadBytes replaces it for the replies on ChannelClient, one of which lists all cursors.
	// Clients accept that from wire version 3.
	MaxReplyPayloadBytes = 16 << 20
)

// ErrMalformedFrame is wrapped by errors about a received frame's length or checksum.
var ErrMalformedFrame = errors.New("malformed frame")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Kind identifies a frame's message type within its channel.
type Kind uint8

// Frame is a received message. The receiver owns Payload, which may share its allocation with
// other frames that arrived in the same read.
type Frame struct {
	Kind    Kind
	Payload []byte
}

func appendFrameHeader(buffer []byte, kind Kind, payloadLength int, parts [][]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(payloadLength))
	buffer = append(buffer, 0, 0, 0, 0, byte(kind))
	checksum := crc32.Checksum(buffer[start+kindField:], castagnoliTable)
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	binary.LittleEndian.PutUint32(buffer[start+checksumField:], checksum)
	return buffer
}

// getFrameLength returns the length of the frame that starts buffer, or frameHeaderBytes while
// the header is incomplete.
func getFrameLength(buffer []byte) int {
	if len(buffer) < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + int(binary.LittleEndian.Uint32(buffer))
}

// parseFrame verifies encoded, which is exactly one frame.
func parseFrame(encoded []byte) (Frame, error) {
	if binary.LittleEndian.Uint32(encoded[checksumField:]) != crc32.Checksum(encoded[kindField:], castagnoliTable) {
		return Frame{}, fmt.Errorf("%w: checksum mismatch", ErrMalformedFrame)
	}
	return Frame{Kind: Kind(encoded[kindField]), Payload: encoded[frameHeaderBytes:len(encoded):len(encoded)]}, nil
}

func (c Channel) getMaxPayloadBytes() int {
	switch c {
	case ChannelUplink:
		return MaxUplinkPayloadBytes
	case ChannelClient:
		return MaxReplyPayloadBytes
	default:
		return MaxPayloadBytes
	}
}
