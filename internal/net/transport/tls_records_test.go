package transport

import "testing"

func TestRecordCounterFindsEachEndWhereverAReadEnds(t *testing.T) {
	var stream []byte
	var ends []int
	for _, length := range []int{1, 0, 300, 5, 0} {
		stream = append(append(stream, 23, 3, 3, byte(length>>8), byte(length)), make([]byte, length)...)
		ends = append(ends, len(stream))
	}
	for readBytes := 1; readBytes <= len(stream); readBytes++ {
		var counter recordCounter
		for start, expectedCount := 0, 0; start < len(stream); start += readBytes {
			end := min(start+readBytes, len(stream))
			for expectedCount < len(ends) && ends[expectedCount] <= end {
				expectedCount++
			}
			if counter.observeCiphertext(stream[start:end]); counter.unreadCount != expectedCount {
				t.Fatalf("reads of %d bytes found %d records in %d bytes, expected %d", readBytes, counter.unreadCount, end, expectedCount)
			}
		}
	}
}
