package transport

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/base/memory/recycle"
)

func TestRetainedFramesOutlastRecycledReads(t *testing.T) {
	local, remote := newConnPair(t)
	remote.RecycleReads()
	getPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1+index*37%(2*recycle.MaxBytes)) }
	retained := map[int]Frame{}
	const framesPerWrite = 3
	for first := 0; first < 900; first += framesPerWrite {
		for index := first; index < first+framesPerWrite; index++ {
			requireError(t, local.Queue(1, getPayload(index)), nil)
		}
		local.Flush()
		for index := first; index < first+framesPerWrite; index++ {
			frame, err := remote.Receive()
			requireError(t, err, nil)
			if memory := remote.RetainFrame(); index%4 == 0 {
				retained[index] = frame
			} else {
				memory.Release()
			}
		}
	}
	for index, frame := range retained {
		if !bytes.Equal(frame.Payload, getPayload(index)) {
			t.Errorf("frame %d was overwritten", index)
		}
	}
}
