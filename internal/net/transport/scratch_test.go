package transport

import "testing"

func TestScratchSizeFollowsRecentReads(t *testing.T) {
	var reader scratchReader
	readRepeatedly := func(readCount, availableBytes int) (lastBufferBytes int) {
		for range readCount {
			_, scratch, err := reader.readIntoScratch(func(target []byte) (int, error) {
				lastBufferBytes = len(target)
				return min(len(target), availableBytes), nil
			})
			requireError(t, err, nil)
			scratch.returnToPool()
		}
		return lastBufferBytes
	}
	for _, step := range []struct{ readCount, availableBytes, expectedBytes int }{
		{1, 600, 8 << 10}, {3, 1 << 20, maxScratchBytes}, {2, 600, maxScratchBytes}, {6, 600, 8 << 10},
	} {
		if actual := readRepeatedly(step.readCount, step.availableBytes); actual != step.expectedBytes {
			t.Errorf("after the step %+v, the buffer had %d bytes", step, actual)
		}
	}
}
