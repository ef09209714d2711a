package transport

import (
	"bytes"
	"testing"

	"github.com/quorlog/quorlog/internal/base/memory/recycle"
)

func TestRetainedFramesOutlastRecycledReads(t *testing.T) {
	t.Run("shared", func(t *testing.T) { checkRetainedFrames(t, 3, false) })
	t.Run("copied", func(t *testing.T) { checkRetainedFrames(t, 3, true) })
	t.Run("copied from reads that end within a frame", func(t *testing.T) { checkRetainedFrames(t, 100, true) })
}

func checkRetainedFrames(t *testing.T, framesPerWrite int, copiesFrames bool) {
	local, remote := newConnPair(t)
	remote.RecycleReads()
	getPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1+index*37%(2*recycle.MaxBytes)) }
	retained := map[int]Frame{}
	for first := 0; first < 900; first += framesPerWrite {
		for index := first; index < first+framesPerWrite; index++ {
			requireError(t, local.Queue(1, getPayload(index)), nil)
		}
		if local.Flush(); copiesFrames {
			remote.CopyNextFrames()
		}
		for index := first; index < first+framesPerWrite; index++ {
			frame, err := remote.Receive()
			requireError(t, err, nil)
			if memory := remote.RetainFrame(&frame); index%4 == 0 {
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
