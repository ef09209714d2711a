package recycle

import "testing"

func TestBufferExceedsTheRequestedBytesByLessThanOneClass(t *testing.T) {
	for byteCount := 1; byteCount <= MaxBytes; byteCount++ {
		buffer := GetBuffer(byteCount)
		if length := len(buffer.Bytes); length < byteCount || length >= byteCount+classBytes {
			t.Fatalf("a buffer for %d bytes has %d", byteCount, length)
		}
		buffer.Release()
	}
}

func TestBufferIsReusedOnlyAfterItsLastRelease(t *testing.T) {
	reuseCount := 0
	// A pool may drop any buffer.
	for range 1000 {
		shared := GetBuffer(1).Retain()
		if shared.Release(); GetBuffer(1) == shared {
			t.Fatal("a buffer with a reference was reused")
		}
		if shared.Release(); GetBuffer(1) == shared {
			reuseCount++
		}
	}
	if reuseCount == 0 {
		t.Error("no released buffer was reused")
	}
}
