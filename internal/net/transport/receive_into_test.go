package transport

import (
	"bytes"
	"testing"
)

func TestReceiveIntoHandlesFramesAroundTheBufferSize(t *testing.T) {
	const frameCount = 200
	local, remote := newConnPair(t)
	for length := range frameCount {
		if err := local.Send(1, bytes.Repeat([]byte{byte(length)}, length)); err != nil {
			t.Fatal(err)
		}
	}
	buffer := make([]byte, frameCount/2)
	for length := range frameCount {
		frame, err := remote.ReceiveInto(buffer)
		if err != nil || !bytes.Equal(frame.Payload, bytes.Repeat([]byte{byte(length)}, length)) {
			t.Fatalf("frame %d has payload %v and error %v", length, frame.Payload, err)
		}
	}
}
