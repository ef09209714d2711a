package rawsocket

import (
	"errors"
	"io"
	"syscall"
	"testing"
)

func TestStreamCallsReportDataEmptinessAndEndWithoutAllocating(t *testing.T) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(pair[0])
	reader, writer := uintptr(pair[0]), uintptr(pair[1])
	buffer, chunks := make([]byte, 8), [][]byte{[]byte("a"), []byte("bc")}
	allocationCount := testing.AllocsPerRun(10, func() {
		firstCount, _ := WriteChunks(writer, chunks)
		secondCount, _ := WriteChunk(writer, chunks[0])
		if count, err := ReadStream(reader, buffer); err != nil || count != firstCount+secondCount || string(buffer[:count]) != "abca" {
			t.Fatalf("read %q with error %v after writes of %d and %d bytes, expected abca", buffer[:count], err, firstCount, secondCount)
		}
		if _, err := ReadStream(reader, buffer); !errors.Is(err, syscall.EAGAIN) {
			t.Fatalf("the error of an empty socket is %v, expected EAGAIN", err)
		}
	})
	if allocationCount > 0 {
		t.Errorf("the calls allocated %v times, expected 0", allocationCount)
	}
	syscall.Close(pair[1])
	if _, err := ReadStream(reader, buffer); !errors.Is(err, io.EOF) {
		t.Errorf("the error after the peer's close is %v, expected io.EOF", err)
	}
}
