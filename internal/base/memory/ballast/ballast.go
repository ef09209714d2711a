// Package ballast keeps garbage collections rare: permanently with PrepareHeap, or while a process
// with a small heap receives a replay or many Kafka batches.
//
// Go collects a small heap after every 4 MiB, which is hundreds of times a second during a replay.
// It then returns the freed pages to the kernel, so that every buffer is faulted in again.
// The buffers belong to their reader, and cannot be pooled. journal/measurements/read-throughput.md has the figures.
package ballast

import (
	"runtime"
	"sync/atomic"
	"time"
)

// This state is global because the process has one heap.
var (
	periodBytes atomic.Int64
	// isHeld is true while a timer references the ballast.
	isHeld       atomic.Bool
	periodNumber atomic.Int64
)

// ObserveBytes records byteCount of newly allocated batches. It is safe for concurrent use.
func ObserveBytes(byteCount int) {
	if number := time.Now().UnixNano() / int64(period); !isHeld.Load() && periodNumber.Swap(number) != number {
		periodBytes.Store(0)
	}
	if periodBytes.Add(int64(byteCount)) >= minPeriodBytes && isHeld.CompareAndSwap(false, true) {
		holdDuringReplay(make([]byte, ballastBytes))
	}
}

func holdDuringReplay(memory []byte) {
	if periodBytes.Swap(0) >= minPeriodBytes {
		time.AfterFunc(period, func() { holdDuringReplay(memory) })
		return
	}
	runtime.KeepAlive(memory)
	isHeld.Store(false)
}
