package rawtimer

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// The runtime's monitor thread polls too when a round takes 10 ms, which ends that round early. The test
// therefore needs only one complete round.
func TestRoundServesMoreDescriptorsThanOnePollReturns(t *testing.T) {
	const pipeCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer, err := NewPacer()
	if err != nil {
		t.Fatal(err)
	}
	defer pacer.Close()
	var readCount atomic.Int64
	var writers []*os.File
	for range pipeCount {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		writers = append(writers, writer)
		go func() {
			defer reader.Close()
			for buffer := make([]byte, 1); ; readCount.Add(1) {
				if _, err := reader.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
	for deadline, writeCount := time.Now().Add(time.Minute), int64(0); time.Now().Before(deadline); {
		time.Sleep(time.Millisecond) // The readers block.
		for _, writer := range writers {
			if _, err := writer.Write([]byte{1}); err != nil {
				t.Fatal(err)
			}
			writeCount++
		}
		if pacer.RunRoundAfter(time.Microsecond); readCount.Load() == writeCount {
			return
		}
	}
	t.Fatalf("no round served all %d pipes", pipeCount)
}
