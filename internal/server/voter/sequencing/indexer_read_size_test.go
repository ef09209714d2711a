package sequencing

import (
	"testing"
	"time"
)

func TestColdReadsGrowWithLatencyAndShrinkOnASlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		latency                                     time.Duration
		bytesPerSecond, initialBytes, expectedBytes int
	}{
		"local disk":           {time.Millisecond, 1 << 30, readBytes, readBytes},
		"distant archive":      {200 * time.Millisecond, 100 << 20, readBytes, maxColdReadBytes},
		"slow link":            {20 * time.Millisecond, 5 << 20, readBytes, readBytes},
		"link that slows down": {20 * time.Millisecond, 6 << 20, maxColdReadBytes, readBytes},
	} {
		byteCount := test.initialBytes
		for range 10 {
			byteCount = adaptReadBytes(byteCount, test.latency+time.Duration(byteCount)*time.Second/time.Duration(test.bytesPerSecond))
		}
		if byteCount != test.expectedBytes {
			t.Errorf("%s: reads have %d bytes, expected %d", name, byteCount, test.expectedBytes)
		}
	}
}
