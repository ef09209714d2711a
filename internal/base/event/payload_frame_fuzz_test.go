package event

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// A frame that the leader keeps must not depend on its neighbours, on spare capacity or on what the decoder read before.
func FuzzAcceptedFrameDecodesAlikeBetweenOthers(f *testing.F) {
	neighbor := []byte(strings.Repeat(`{"parcel": 17, "status": "scanned"}`, 40))
	neighborFrame := appendZstdFrame(nil, neighbor)
	f.Add(neighborFrame)
	f.Add(appendZstdFrame(nil, bytes.Repeat([]byte{7}, 2000)))
	f.Add(appendZstdFrame(nil, slices.Concat(neighbor, neighborFrame, neighbor)))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		var header zstd.Header
		if header.Decode(compressed) != nil || header.FrameContentSize > 1<<18 {
			return
		}
		payloads := make([]byte, header.FrameContentSize, 2*header.FrameContentSize+32)
		if new(PayloadFrame).Decode(payloads, compressed) != nil {
			return
		}
		expected := slices.Concat(neighbor, payloads, neighbor, payloads)
		decoded := make([]byte, len(expected))
		err := decodeZstdFrames(decoded, slices.Concat(neighborFrame, compressed, neighborFrame, compressed))
		if err != nil || !bytes.Equal(decoded, expected) {
			t.Errorf("the concatenation decodes to other bytes, or fails: %v", err)
		}
	})
}
